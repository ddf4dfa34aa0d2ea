# `member remove` counted a member with a hung disk

**Found by** the second independent test of the core.

**How it showed.** One follower's disk hung, and the removal of the other follower succeeded. Every write then got 503, and `member add` could not commit.

**Cause.** The check for a remaining majority asked only whether members answer, which needs no disk.

**Fix.** A member that reports a stalled disk does not count, nor does a leader with one.
A disk that has hung for less than about 3 s has not been reported yet.

**Test.** `TestRemovalCountsNoMemberWithAStalledDisk`.
