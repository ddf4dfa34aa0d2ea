# `restore --until` could not read deleted objects after a join

**Found by** an independent test of the operator's tools.

**How it showed.** Collection was turned off in time, and six nodes joined three. Then 77 to 102 of 300 objects failed in every run, although the first nodes had their bytes. After a retirement, the bytes could leave with the disk.

**Cause.** The index dropped deleted blobs after the grace period even with collection off, and a rebalance copies only the blobs that the index lists. The command searched every node, but read only from the holders.

**Fix.** While the operator has turned collection off, deleted blobs stay in the index, so repair, rebalancing and retirement treat them like any others.
An index that may have lost changes still drops them, because the disks may have erased them already. Admin commands also read from the other nodes after the holders, for blobs that had left the index before.

**Cost.** This needs format 6. With collection off, the index keeps a row for each deleted blob, and a rebalance moves those bytes too.

**Tests.** `TestRestoreUntilFindsDeletedObjectsAfterTheirNodesHaveRetired`, `TestDeletedBlobsStayInTheIndexWhileCollectionIsOff`, `TestBlobThatNoHolderHasIsReadFromAnotherNode`.
