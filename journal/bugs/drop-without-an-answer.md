# finish-restore dropped the objects of nodes that restarted

**Found by.** The independent test of the recovery tools.

**Symptom.** One data disk was replaced, and the two other holders restarted for 4 s after the salvage step. The command dropped 268 of 300 intact
objects, exited with 0, and let collection delete their bytes.

**Cause.** The search for lost versions tolerated N-1 unreachable nodes without counting the replaced disks. Collection was then allowed on every node
that the earlier salvage had reached.

**Fix.** Both searches share one rule, which counts replaced disks. A node that did not answer the second search keeps its blobs until a later salvage
has searched it, so a wrong drop is reversible whatever the count says.

**Cost.** Such a node is a late disk, and needs another `finish-restore`.

**Alternatives.** Refusing whenever one node is down would make `--force` routine, since the restored index lists every node that was removed after
the backup.

**Tests.** `TestRestoreDropsNothingWhileUnreachableAndReplacedDisksMayHoldEveryCopy` and `TestDiskThatMissedTheSearchForLostVersionsKeepsItsBlobs` in
test/salvage.
