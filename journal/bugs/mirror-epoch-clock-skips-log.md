# A start with the clock at 1970 skipped the log

**Found by** the independent test of recent fixes.

**How it showed.** A mirror was killed while it caught up, and started with such a clock. It never sent the changes of its downtime.

**Cause.** [The correction for a backward step](mirror-shared-clock-hides-lag.md) reduced `FollowedAt` to zero, which marks a new queue. A new queue starts at the end of the log.

**Fix.** The correction keeps a positive time positive.

**Test.** `TestStartAtTheUnixEpochKeepsTheLogPosition`.
