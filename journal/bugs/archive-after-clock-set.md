# `clock set` broke an archive that was dated by the cluster time

**Found by** an independent test of the change that dates archives by the cluster time, before its release.

**Symptom.** After `clock set` had moved the time back by 30 days, `restore --until` refused every time, although the archive had a correct checkpoint. The open segment never ended, so deleted keys outlived the retention.
`backup --keep` never removed the backups of the fast period.

**Cause.** The archive had relied on a clock that never steps back. Its chain's start and its segment's creation now lay in the future.

**Fix.** A chain starts no later than its earliest checkpoint, and a backward step ends a segment. A backup of a series is named by the earlier of the two clocks. The fix has no cost.

**Tests.** `TestChainThatBeganBeforeABackwardStepCoversTheTimesAfterIt`, `TestBackwardStepEndsTheSegment` and `TestBackupSeriesRemovesOldBackupsOnlyAfterASuccess`.
