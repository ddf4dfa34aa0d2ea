# `check-stop` allowed stopping the last source

**Found by** the independent test of the operator's work.

**Symptom.** A node on a read-only disk served the only copies. `node check-stop` said that every object keeps 3 of 3 copies without it.

**Cause.** The check skipped nodes that the map showed as down, which includes those with a failed disk. With no partition left to examine, it passed with its initial values.

**Fix.** No node is exempt, and the remaining copies are the minimum over all partitions. While a partition has no verified copy, no node may stop, because any disk may be its source.

**Cost.** The command also refuses a stopped node until its partitions are repaired.

**Test.** `TestNodeWithAFailedDiskMayNotStopWhileItsPartitionsLackCopies` in `internal/meta/controller`.
