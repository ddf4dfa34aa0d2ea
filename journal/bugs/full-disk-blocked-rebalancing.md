# A full disk blocked a rebalancing

**Found by** the measurement of unequal racks, and again by the independent stress test.

**Symptom.** Disks that were filled to 96% often did not settle: one full disk blocked nine planned moves. After the repair of a full, damaged node the movement stayed `blocked` too.

**Cause.** The plan outlived a receiver's free space. It was not computed again when a disk became full, it kept the copies that the disk had begun, and
a plan that counts vnodes ignored the state altogether.

**Fix.** A change of that state makes a new plan. A full member gets no further vnode, and its unfinished ones return to their former owners or go to
another member, if the domains allow one.

That alone would copy without end: the disk deletes the canceled part, is no longer full, and receives it again. A rebalancing therefore starts only the vnodes that
fit the receiver's free space. The first version of that check started one too many, because a confirmation reaches the leader before the next report of the space.

**Cost.** One plan for each change of a disk's state. A disk that is too small for its weight still keeps the cluster from being settled, and the status names it.

**Tests.** `TestRebalancingLeavesAReceiverThatBecomesFull`, `TestRepairedVnodesAreNotPlannedBackToAFullNode` and `TestRebalancingStartsNoCopyThatExceedsTheFreeSpace`
in `internal/meta/controller`.
