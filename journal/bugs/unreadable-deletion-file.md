# An unreadable deletion file prevented the start

**Found by** the independent tests of the data plane and of the assumptions about the kernel.

**Symptom.** With `EIO` on one `N.deleted`, the data node exited at each start.

**Cause.** Recovery returned the error. Taking the file for empty would have listed the erased records as copies.

**Fix.** The node removes the segment's index file durably, then the deletion file, and scans the segment, in which erased records do not exist.
The comparison with the index deletes again the few that were deleted and not yet erased. On a read-only disk it only scans.

**Cost.** One scan of the segment.

**Test.** `TestUnreadableDeletionFileListsNoErasedRecord` in `internal/data/blobstore`.
