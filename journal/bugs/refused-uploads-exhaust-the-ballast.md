# Refused uploads used up the ballast's space

**Found by** the independent test of the fixes.

**How it showed.** After other files had [filled the metadata disks](full-metadata-disk-stops-node.md), about 10,000 refused PUTs took the ballast's 8 MiB, and two members stopped.

**Cause.** Only the state machine refused an upload, so each refusal was a log entry.

**Fix.** The index's state carries `IsIndexFull`. A client that has seen it reads the state again, and refuses the upload without a commit if it is still set.

**Alternatives.** The leader cannot simply refuse a batch before it proposes it: the batch may be the retry of a committed one, and may also hold deletes.

**Cost.** One read of the state for each refused upload. Other commands, and the uploads of a gateway of an older release, still reach the log.

**Changes of tags** filled the log in the same way. Clients now also refuse new tags, a public ACL and a copy of an object onto itself. Removing all tags or public access
counts as a delete, for which the space is kept.

**Tests.** `TestUploadsRefusedByAFullIndexStayOutOfTheLog`, `TestChangesOfTagsStayOutOfTheLogOfAFullIndex`.
