# The record of a failed write revived a deleted blob

**Found by** a reading of the code before release 0.3.0, which left no details. The case below was reconstructed from that one sentence.

**Symptom.** A write failed for lack of space after a whole record had reached the file. The blob was written again, deleted, and the deletion synced.
After a crash the scan found the first record, and the disk listed the blob again.

**Cause.** The failed write's extent was scheduled for erasure only in memory, and `Sync` did not cover it.

**Fix.** The records of a failed write enter the segment's deletion file like any discarded record, so every later `Sync` covers them.

**Cost.** Eight bytes for each such record.

**Test.** `TestRecordOfAFailedWriteDoesNotRestoreADeletedBlob` in `internal/data/blobstore`. The crash test had missed it because its failed writes store nothing.
