# With one slow clock and one member down, a new backup was 20 hours old

**Found by** the independent test of recent fixes. It was a regression of [the fix for a wrong leader's clock](leader-clock-misreports-backup-age.md).

**How it showed.** With the leader 20 h slow and a follower stopped, the status called a new backup 20 hours old, and a running mirror down.

**Cause.** The index dates reports by the slower of the two running members. The status subtracted them from a median that included the stopped member's last reading.

**Fix.** Backups are dated and measured by the upper bound of the members' clocks, which one slow clock does not lower.
For mirrors, the status and the metrics compute the same bound as the leader does for the index, from the members that still answer. That bound can decrease, so a mirror whose last report
lies 15 s in the future is down too. One assertion of `TestClockOffsetCorrectsOnlyAnOutvotedLeader` expected the local clock with two members, and was replaced by the test below.

**Failed attempt.** The lower bound for backups too. It moves when a member stops or returns beside a slow one, and would hide an older backup's age.

**Limit.** A fast clock that wins without a third reading (`TestKnownBugFastClockWinsWithoutAThirdReading`) overstates the backup's age.

**Tests.** `TestSlowMemberDoesNotBackdateABackup`, `TestClockOffsetFollowsTheSlowerOfTwoRunningMembers`, `TestSilentMirrorIsDownAfterTheMembersTimeHasDecreased`.
