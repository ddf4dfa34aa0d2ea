# A restore left the re-encrypted overwrites of a version with a future date

**Found by** a search for other readers of raised dates, and by the independent test of the fixes. It was a regression of [an unreleased fix](reencrypted-future-date-follows-overwrite.md).

**How it showed.** The backup had a version from a gateway that was 10 minutes fast. Six overwrites were re-encrypted, and a restore left all six in `salvaged-BUCKET` as `older`.
An overwrite during slow clocks kept both re-encrypted versions of its key from returning.

**Cause.** The re-encryption recorded the time of the write in place of the raised date, and the copy back compared it with the dates of the backup.

**Fix.** It records the date, and the difference as `OverdueTime`, so that only the order uses the time of the write. The re-encryption of a copied-back version keeps both values.
An alternative derived the order during the salvage. It needed more new code, and after a second restore it left all overwrites.

**Open.** An overwrite that was copied back with its real time, and re-encrypted only then, stays as `older` in a second restore of that backup. A re-encryption does not record that its upload
followed the backup. That is older than the regression, and no fix was attempted: `TestKnownBugSecondRestoreLeavesTheReencryptedOverwriteOfAFutureVersion`.

**Test.** `TestRestoreReturnsTheReencryptedOverwriteOfAFutureVersion` in `test/salvage`.
