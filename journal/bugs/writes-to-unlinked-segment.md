# Writes were acknowledged into an unlinked segment

**Found by** the independent test of the data plane.

**Symptom.** Another program replaced the active segment by a copy. The node went on writing to the unlinked file, and all 50 later blobs were gone
after its restart, while the status had been `SAFE`.

**Cause.** The check of every second asked only whether the name existed, and only for the active segment.

**Fix.** The node knows the inode and the least size of each segment. Every second it compares the active one and 32 others with the directory. After a
difference it seals the segment without an index file, closes its descriptors and verifies every live record, so the lost ones are repaired.

**Cost.** At most 33 calls of `stat` a second. A pass over 40,000 segments takes 21 minutes. A write in the second after the replacement is still
acknowledged, and is then repaired like any damaged copy.

**A gap in the first fix.** The test of the fixes truncated the active segment under load, and the node noticed nothing: the next append restored the size
before the check saw it. Each append now compares the size first. After a truncation that write fails, so its gateway repeats it, and the segment is sealed and
verified. That costs one `fstat` for each batch. A truncation in the microseconds between the two calls is left to the scrub, like any other overwritten bytes.

**Tests.** `TestAppendDoesNotHideTheTruncationOfTheActiveSegment`, `TestReplacedSegmentFileCountsOnlyTheRecordsThatItHolds` and `TestRemovedOrTruncatedSealedSegmentIsReported` in `internal/data/blobstore`.
