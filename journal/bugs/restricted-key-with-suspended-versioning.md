# A `--deny-destroy` key overwrote objects while versioning was suspended

**Found by** the independent test of access control.

**Symptom.** The key overwrote an object that had no null version. Nothing was destroyed, but the manual promises 403 unless versioning is enabled.

**Cause.** `checkReversible` looked only for a null version.

**Fix.** From format 4 it also refuses the write or delete if the key has any current version.

**Cost.** Such a key changes no existing object until versioning is enabled again.

**Test.** `TestAPI/RestrictedKeyChangesNoObjectWhileVersioningIsSuspended` in `test/s3api`.
