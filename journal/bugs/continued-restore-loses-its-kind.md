# A continued restore took the kind of the restore that continued it

**Found by** the independent test of the operator's tools.

**How it showed.** After `member resolve`, a backup and its restore before `finish-restore`, the acknowledged overwrites of the discarded branch were `older` and stayed in `salvaged-BUCKET`.
After `restore --until` and a `member resolve` before `finish-restore`, the mistake became current again.

**Cause.** The settings had one kind for the whole chain of restores. In the first case salvage took the fork's point for a backup that has every earlier commit.
In the second the resolution discarded the rollback, because one value could not say both.

**Fix.** A restore that continues another stores the other's kind in its restore point. Salvage and the copy back judge each upload by the kind of the point that has lost it.
`finish-restore` copies nothing back if any point of the chain is a rollback. `restore` prints the time of a fork that it continues, and `check-erased` allows for that fork.

**Cost.** One field in a restore point, from format 4 on.

**Test.** `TestRestoreOfAnUnfinishedResolutionCopiesTheDiscardedBranchBack` and `TestResolutionOfAnUnfinishedRollbackCopiesNothingBack` in `test/salvage`.
