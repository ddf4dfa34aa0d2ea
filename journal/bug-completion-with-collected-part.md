# A completion after a restore was acknowledged without its bytes

**Found by.** The test that followed users' reports about other object stores.

**Symptom.** A part was uploaded again after the backup, and its first blob was collected. After `restore --open` the completion got 200 and replaced
the key's object. `finish-restore` then dropped the new version.

**Cause.** The completion linked the restored rows of the parts, which only `finish-restore` compares with the disks. A copy of an object onto itself
reuses blobs in the same way.

**Fix.** From format 4 on, the index refuses both writes while the restore is unfinished, if one of their blobs is from the backup.

**Cost.** These requests get 503 until `finish-restore` has ended, also if their bytes exist. A backup of an older format has the former behaviour
until the leader has raised the format.

**Tests.** `TestWritesThatReuseBlobsOfTheBackupWaitForTheEndOfTheRestore` in internal/meta/index.
