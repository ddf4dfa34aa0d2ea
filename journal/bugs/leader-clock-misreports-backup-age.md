# A leader's wrong clock misreported the backup's age

**Found by** the independent test of the fixes, as a suspicion.

**How it showed.** With the leader's clock 20 h fast, `status` called a new backup 20 hours old.

**Cause.** The index dates the reports of backups and mirrors by the members' clocks, and the status subtracted those times from the leader's own. A slow leader would hide a mirror's lag in the same way.

**Fix.** The status and the mirrors' metrics use the median of the members' clocks.

**Tests.** `TestBackupAgeFollowsTheMembersClocks`, `TestClockOffsetCorrectsOnlyAnOutvotedLeader`.
