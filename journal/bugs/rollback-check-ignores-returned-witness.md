# The rollback check ignored a witness that had been down

**Found by** the independent test of the fixes.

**How it showed.** The metadata disks were rolled back to a time at which one of four data nodes was down. That node and two others had witnessed the lost writes, and stayed down. The group served the old listing.

**Cause.** `listAwaitedNodes` ignored the nodes that the rolled-back map had as down, and [tolerated N-1 silent nodes](restart-waits-for-two-dead-disks.md) in addition.

**Fix.** A silent node counts until the map has it as dead.

**Cost.** A restarted group waits if the down and the newly silent nodes together are at least N, in several failure domains.

**What remains.** A witness that joined in the lost entries, or that the rolled-back map has as dead, does not count. The running processes then have the same state as with intact disks and N-1 newly failed nodes, where P6 demands service, so no rule can refuse only the rollback.

**Tests.** `TestRestartedGroupCountsDownNodesUntilTheyAreDead`. `TestKnownBugRollbackIsUnnoticedIfAWitnessJoinedInLostEntries` shows what remains.
