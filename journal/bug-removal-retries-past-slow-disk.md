# `member remove` retried until a slow member briefly reported no stall

**Found by** the independent test of [the check for stalled disks](bug-removal-counts-stalled-member.md).

**How it showed.** A follower's disk took 0.2 s for each access. The removal of the healthy follower succeeded, and half of the writes then got 503.

**Cause.** A stall ends with each completed write. The check read only the last report, and the command retried its refusal.

**Fix.** A stall that the leader's disk does not share counts for 10 s, and that refusal is final. A slow disk without work reports no stall, and still passes.

**Cost.** After a single brief stall, the operator must repeat the command.

**Test.** `TestRemovalIsRefusedBetweenTheStallsOfASlowDisk`.

**Still open.** `TestKnownBugRemovalCountsAMemberWhoseSlowDiskIsIdle` shows that a disk without work passes.
