# A cluster without a data node tolerated two failures

**Found by** an independent test that followed the manual.

**How it showed.** After `init`, the status said `Tolerates 2 more data node failures`.

**Cause.** A partition without owners has no blob, and therefore counts as having all its copies.

**Fix.** The number is zero while no node holds a partition.

**Cost.** None.

**Test.** `TestClusterWithoutCopiesToleratesNoDataNodeFailure`.
