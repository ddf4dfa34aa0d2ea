# A restore changes which of two concurrent uploads is current

**Found by.** The second independent test of the operator's tools.

**Symptom.** Two clients wrote each of 300 keys at once. After a restore, 32 keys had the overwritten upload. The other was in `replaced-BUCKET`, where it would have expired.

**Cause.** Salvage orders uploads by the time before their last blob's write, and the index by their commits.

**Fix of the loss.** [Replaced objects no longer expire](bug-refused-upload-of-an-old-release.md). The copy back lists a key as `concurrent` if its last upload arrived less than
a second after the previous one was written. By invariant I6, the previous one cannot have overtaken a later arrival. Quick sequential uploads are listed too.

**What remains.** The swap. Both orders of commits leave the same records, so no rule of salvage can prevent it. The gateway would have to store a further record with the
version ID before it acknowledges an overlapping write. That has not been tried.

**Tests.** `TestRestoreNamesAKeyWithConcurrentUploadsAndKeepsBoth` in test/salvage. `TestKnownBugRestoreSwapsConcurrentUploads` in internal/ops/salvage is expected to fail.
