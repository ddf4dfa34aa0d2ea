# A fast follower made a new backup 20 hours old

**Found by** the independent test of recent fixes.

**How it showed.** Two of three members had restarted, and one clock was 20 h fast. The data hosts outvoted it for timestamps, but `status` added 20 h to the backup's age.

**Cause.** [An earlier fix](slow-clock-and-stopped-member-misreport-ages.md) computed the upper bound of the clocks a second time for the status, without the data hosts.

**Fix.** The status reads the bound that the leader gives the index. The second computation is gone, and so are the two assertions on it.

**Test.** `TestBackupAgeIsMeasuredByTheUpperBoundOfTheTermsClock`.
