# Two runs of finish-restore duplicated versions

**Found by.** The independent test of the recovery tools.

**Symptom.** 200 uploads became up to 364 versions, and both runs exited with 0.

**Cause.** Salvage checked for a copy and wrote one without a condition, and the copy back linked every salvaged version.

**Fix.** The write is conditional on the key's current version. The key can be absent again because the other run has copied the upload back, so that
step leaves a receipt, and links no upload twice.

**Cost.** A few more reads for each upload.

**Alternatives.** A lock would have to expire after a kill, and a paused run would then continue without it.

**Tests.** `TestConcurrentRunsReturnEachUploadOnce` in test/salvage, and the case 'salvaged twice' of `TestPlanCopies`.
