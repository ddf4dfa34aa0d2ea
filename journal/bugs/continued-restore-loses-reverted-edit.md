# A continued restore lost an upload with the bytes of an earlier version

**Found by** the independent test of recent fixes.

**How it showed.** A key got A, a backup, B and A again. A backup from before the end of the first restore was restored after the grace period. The key then had B.

**Cause.** Salvage takes a salvaged copy for a version of the backup if it has its content and precedes the backup. It used the time of the last restore point, which follows every upload that the first restore has lost.

**Fix.** It uses the time of the point that has lost the upload. That alone still failed after `member resolve`, because the kept branch can have later writes, so there it uses the time of the fork.

**Test.** `TestContinuedRestoreReturnsAnUploadWithTheContentOfAnEarlierVersion` and `TestContinuedResolutionReturnsAnUploadWithTheContentOfAnEarlierVersion` in `test/salvage`.
