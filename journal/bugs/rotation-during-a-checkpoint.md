# A rotation during a checkpoint's upload caused no new checkpoint

**Found by** a review of the recovery log.

**How it would show.** The data key is rotated while a member uploads a checkpoint. The log under the former key, which holds the new key, then stays on the data disks until the next checkpoint, for up to a day.

**Cause.** The leader compared the present key with that of the checkpoint's manifest, which is written last.

**Fix.** The checkpoint records the key that was in use before its upload began.

**Cost.** One field, which needs format 6.

**Test.** `TestRotationDuringAnUploadOutdatesTheCheckpoint`. A test of real processes with slow syncs passed without the fix too, and was dropped.
