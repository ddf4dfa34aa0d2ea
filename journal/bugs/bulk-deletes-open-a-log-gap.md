# Log nodes overwrote entries that no segment held

**Found by** an independent test of the system's limits, and earlier by the history check of 0.5.0 with frozen hard disks.

**Symptom.** Six clients sent DeleteObjects with keys of 1 KB to a healthy cluster. After 17 to 33 s the recovery log had a gap, and a restore after the loss of the metadata disks failed.
Stalled disks, or one of three data nodes down, did the same at any rate.

**Cause.** Nothing slowed the commits for the segments. A full tail file overwrote its oldest frames, and went on acknowledging.

**Fix.** A tail file drops only what a segment covers, and reports its room. The leader proposes a client's batch only if it fits. [The design](../log-backpressure.md) has the options that lost.

**Cost.** While no segment can be stored, changes stop after about 49,000 commits, or 750 with the smallest `--log-size`. Each log node allocates 4 MiB ahead. Only fields of messages are new.

**Tests.** `admission_test.go` in `internal/meta/commit`, `space_test.go` in `internal/data/logtail`, `TestLargeBatchesWaitForASegment` and `TestConcurrentLargeBatchesLeaveNoGap` in `test/restore`,
and `TestHistoryUnderFullLogDirectoryTails` in `test/faults`.
