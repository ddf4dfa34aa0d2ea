# `restore --until` returned locked versions without their locks

**Found by** two independent tests of Object Lock.

**How it showed.** The command exited with 0, and a key with only `--write` could destroy a photo that had had a legal hold. The locked version had shared its bytes with a newer one, or had not been current and came back in `salvaged-BUCKET`.

**Cause.** A copy got only the lock of the former current version, and an export got none. The command also compared a retention with the date alone, although the uptime can keep it in force.

**Fix.** Each copy gets the locks of all former versions with its bytes. The export bucket gets Object Lock when it needs it. A retention is measured by the index's own rule.

**Cost.** Such an export can be deleted only as its original could.

**Tests.** `TestRestoreUntilLocksTheCopiesOfDestroyedVersions`, `TestRetentionPastItsDateReturnsWhileTheUptimeKeepsItInForce`.
