# `member remove` retried until a slow member briefly reported no stall

**Found by** the independent test of [the check for stalled disks](removal-counts-stalled-member.md).

**How it showed.** A follower's disk took 0.2 s for each access. The removal of the healthy follower succeeded, and half of the writes then got 503.

**Cause.** A stall ends with each completed write. The check read only the last report, and the command retried its refusal.

**Fix.** A stall that the leader's disk does not share counts for 10 s, and that refusal is final.

**Cost.** After a single brief stall, the operator must repeat the command.

**Test.** `TestRemovalIsRefusedBetweenTheStallsOfASlowDisk`.

**A disk without work** reported no stall, and still passed. The leader now appends an empty entry first, and removes the member only if a majority of the rest stores it within 0.75 s
of its commit. That costs one more commit. A disk that is faster than that, and stalls only under load, counts as healthy. The test is `TestRemovalDoesNotCountAMemberWhoseStalledDiskIsIdle`.
