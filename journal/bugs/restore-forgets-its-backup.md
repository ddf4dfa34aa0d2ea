# After the restore of a first backup, check-erased did not ask for the backups

**Found by.** The independent test of the operator's tools.

**Symptom.** `check-erased` passed without `--backups`, while the restored backup still had the deleted key.

**Cause.** A backup records its time after its checkpoint, so the first one holds an index that knows of no backup.

**Fix.** The restore records the time of the restored state as that of a backup, so `status` knows of it too. `check-erased` also takes a restore as
evidence of a backup, because format 1 records none.

**Cost.** After the restore of a first backup, a rotated data key awaits the next backup, as it did before the restore.

**Tests.** `TestErasureCheckAsksForTheBackupsAfterTheFirstOneWasRestored` in test/salvage, and `TestRestoredFirstBackupIsRecorded` in internal/meta/index.
