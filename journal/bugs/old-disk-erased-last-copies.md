# An old disk erased the last copies

**Found by** the independent test of the operator's work.

**Symptom.** A node was down and repaired, or retired while down. Later all N holders were lost, and the operator started the old disk, as the
manual says. The node deleted all 30 blobs just after it had registered.

**Cause.** A node deleted an indexed blob as soon as it was no holder. That proves that the partition had N copies when the node was released,
and says nothing about the present. Repair also asked nodes other than the holders only while collection was off.

**Fix.** One predicate, `canDrop`, guards both the drop of a moved partition and the erasure of a retired disk: the view that allows the deletion
must show N verified copies. Otherwise the node deletes only what the index lacks, and asks again every 4 s at most. The map shows a holder as up for a
moment after it has stopped, so a node also drops nothing for 12 heartbeat intervals after its own return. A backfill that finds no source among the holders asks every running node.
While a partition has no copy, the status no longer advises the removal of such a disk.

**Cost.** The space of moved copies returns only when the partition is whole, and `node retire --wait` waits for a node that is down. A blob without a
source costs a request to each node in every attempt.

**Rejected.** Counting the confirmed owners instead of `MeasureRedundancy`: the substitutes of a full rack never confirm, so its nodes would never free space.

**Tests.** `TestOldDiskSuppliesTheBlobsThatAllHoldersHaveLost`, `TestOldDiskKeepsIndexedBlobsWhileAHolderIsDown` and
`TestOldDiskDeletesNothingBeforeTheLeaderCanHaveNoticedStoppedHolders` in `internal/data/reconcile`.
