# A removed re-encryption with a future date hides later uploads in a restore

**Found by** the independent test of the fixes.

**Symptom.** A version from a gateway that was 10 minutes fast was re-encrypted, and removed before the backup. After a restore within the grace period, later PUTs of its key stayed in `salvaged-BUCKET` as `older`.

**Cause.** The uncollected re-encryption has the future time and counts as indexed, so `markSupersededUploads` marks every upload before that time.

No fix was built.

**Test.** `TestKnownBugRemovedReencryptionOfAFutureDateHidesALaterUpload` is expected to fail.

**Outcome in release 0.5.0.** Since 59c81a88, [salvage only exports](../exact-restore.md) and copies nothing back, so that commit removed the test above.
