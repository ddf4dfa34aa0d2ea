# The mirror did not notice the restore of another kind of store

**Found by** a review of the manual, which called it a limit.

**Symptom.** After such a destination returned to a backup, overwritten objects stayed stale, and deleted ones stayed present, without end.

**Cause.** Only a photostore reports its lineage. The check of each minute looked for two sampled objects, and only for their absence.

**Fix.** A restore undoes the newest writes, so the mirror remembers the last key of every two seconds, and compares those again in each check. A copy that is missing, older, public again or present after its delete starts a scan.

**Cost.** Up to about 100 reads a minute for each bucket at such a store, and a small row in each write of the queue.

**Test.** `TestRestoreOfAForeignDestinationIsRepaired`.

**Rejected.** A periodic scan, which takes several requests for every object and finds a restore only days later. A counter in an object of the bucket, which applications would see after a fail-over.

**Correction.** The first fix missed a restore that reverted only tags, or only deletes from before a restart of the mirror. The test is `TestRestoreThatRevertsOnlyTagsOrDeletesIsRepaired`.

- Tags count once the mirror has read them back, so a store that alters the tags of an upload causes no scans.
- The queue must erase the name of a deleted key, so it stores a CRC-32. After a restart, each check looks for those checksums in up to 32 pages of the destination's listing, until later changes
  have replaced them and a whole pass has ended (`TestNamelessDeleteIsFoundBehindLaterUploadsAndManyPages`). A scan at each start would have missed a later restore.
