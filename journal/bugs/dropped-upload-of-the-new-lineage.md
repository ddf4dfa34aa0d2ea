# A late disk lost the objects that were written after the restore

**Found by.** The independent test of the recovery tools.

**Symptom.** After `restore --open`, clients wrote objects, and `finish-restore --force` dropped those whose disks were away. The run for the late
disks reported nothing to salvage, and collection deleted all copies.

**Cause.** Salvage took no blob of the current lineage for lost, even with the receipt of a drop. That included its own copies.

**Fix.** A dropped blob is lost in any lineage. Of an upload and its dropped copy, salvage keeps the copy, because the upload's receipt says that it
is done.

**Cost.** None.

**Tests.** `TestObjectThatWasWrittenAndDroppedAfterTheRestoreReturnsWithItsDisk` in test/salvage.
