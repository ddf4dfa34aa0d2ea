# The status counted a member that could never catch up

**Found by** an independent test of the limits.

**How it showed.** A follower needed a snapshot and had no room for it. The status said `SAFE` and tolerated a metadata failure. The leader's failure then stopped all requests.

**Cause.** A voter counted if it answered the leader. It can help to commit only if it has the log.

**Fix.** A voter counts only if it has the entries that were committed 2 s ago, which is the rule for the promotion of a learner. A member reports why its snapshot transfer has failed, and the status repeats that. `member list` says `behind`.
One function lists the faults of the metadata group and the recovery log. It decides between `SAFE` and `DEGRADED`, and supplies the reasons that the command and the console print.

**Cost.** The status is `DEGRADED` after a member's restart until that has caught up. Reports have three new optional fields.

**Test.** `TestVoterThatCannotFetchASnapshotHasAProblem` and `TestNoCurrentVoterIsBehindUnderWritesOrAfterAnElection`. `TestClusterSurvivesWhatItsStatusTolerates` causes the failures that the status tolerates, and compares `Reads` and `Writes` with real requests.

**Rejected.** A limit in entries, which means seconds under load and days in an idle cluster. Using only the failed transfer, which misses a member that is slow or runs an earlier release.
