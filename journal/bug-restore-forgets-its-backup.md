# After the restore of a first backup, check-erased did not ask for the backups

**Found by.** The independent test of the operator's tools.

**Symptom.** `check-erased` passed without `--backups`, while the restored backup still had the deleted key.

**Cause.** A backup records its time after its checkpoint, so the first one holds an index that knows of no backup.

**Fix.** The command also takes a restore as evidence of a backup.

**Cost.** None.

**What remains.** Until the next backup, `status` says that none exists, and a rotated data key does not await one. Setting the time in the restore would fix both,
but changes when a rotation ends, and there was no time to test that.

**Tests.** `TestErasureCheckAsksForTheBackupsAfterTheFirstOneWasRestored` in test/salvage. `TestKnownBugRestoredFirstBackupIsNotRecorded` in
internal/meta/index is expected to fail.
