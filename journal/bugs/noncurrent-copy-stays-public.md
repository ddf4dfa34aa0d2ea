# A mirror left a public version of a photo that was made private

**Found by** an independent test of the features of release 0.6.0.

**Symptom.** A photo of at most 256 KiB was made private or taken down. At a destination with versioning, anyone could still read it with the version ID of an earlier download.

**Cause.** The mirror uploaded a small object again instead of editing its copy, which left the former copy as a public, noncurrent version. The same happened at any size if an overwrite or a delete followed
the change closely, or if the source changed or destroyed a noncurrent version.

**Fix.** A change of tags or of the ACL edits the copy. After such a change, and after a delete that destroys a version, the mirror lists the key's noncurrent versions at the destination and makes the public ones private.

**Cost.** Such a change of a small object takes about six requests instead of one. Each of those changes needs a listing, and a read for each noncurrent version.

**Test.** `TestHiddenVersionLeavesNoPublicCopy` in `test/mirror`.

**Rejected.** Doing so after every upload, which would double the requests of the usual case. [An overwrite](overwritten-copy-stays-public.md) needs it only between some buckets.

**Corrections.** An independent test of this fix found two faults.

- MinIO ignores the version ID of an ACL request, and answers `NoSuchKey` behind a delete marker, so every delete there failed for ever. That answer now counts as a version that is not public.
  The test is `TestDeleteSucceedsAtAStoreThatIgnoresTheVersionOfAnACL`.
- A mirror that lagged skipped the step, because it dropped a task that an earlier sync had covered, and because a later upload hid a delete. Such a task now runs, at the cost of one comparison, and a delete
  is noted when the log is read. The test is `TestNoncurrentCopyIsRestrictedAlthoughTheMirrorLags`.
