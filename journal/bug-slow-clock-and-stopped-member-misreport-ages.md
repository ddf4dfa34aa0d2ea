# With one slow clock and one member down, a new backup was 20 hours old

**Found by** the independent test of recent fixes. It was a regression of [the fix for a wrong leader's clock](bug-leader-clock-misreports-backup-age.md).

**How it showed.** With the leader 20 h slow and a follower stopped, the status called a new backup 20 hours old, and a running mirror down.

**Cause.** The index dates reports by the slower of the two running members. The status subtracted them from a median that included the stopped member's last reading.

**Fix.** The status and the metrics compute the same bound as the leader does for the index, from the members that still answer. That bound can decrease, so a mirror whose last report
lies 15 s in the future is down too. One assertion of `TestClockOffsetCorrectsOnlyAnOutvotedLeader` expected the local clock with two members, and was replaced by the test below.

**Limit.** If the bound changes between a backup and the status, because a member stops or returns while another is slow, that backup's age is off by the clock's error until the next backup.

**Tests.** `TestClockOffsetFollowsTheSlowerOfTwoRunningMembers`, `TestSilentMirrorIsDownAfterTheMembersTimeHasDecreased`.
