# A running node with a failed disk could be retired and forgotten too early

**Found by** the independent test of the data plane's fixes. Both cases came with [the registration of failed disks](read-only-disk-never-registered.md).

**Symptom.** `node forget` succeeded for such a node, which joined again within a second, without its retirement. `node retire --wait` called a read-only disk
safe to switch off, although it had the only copies of some partitions.

**Cause.** Both rules took `down` to mean that the process had stopped. A writable disk is protected by its erasure, which waits for N copies, but a failed disk erases nothing.

**Fix.** `node forget` refuses every running node. A failed disk stays `retiring` while any partition has no verified copy. Both need format 4, which records the failure.

**Cost.** Stop the process before you forget its node.

**Tests.** `TestRunningNodeWithAFailedDiskIsNotForgotten` and `TestFailedDiskDoesNotRetireWhileAPartitionHasNoCopy` in `internal/meta/controller`.
