# One large entry stopped all changes while other files filled the log nodes' disks

**Found by** an independent test of the system's limits.

**Symptom.** Small changes worked on full file systems. After one DeleteObjects of 1,000 keys, every change and listing got 503 until space was freed.

**Cause.** The tail files had 256 KiB and could not grow. The entry was committed before anything checked that a frame could hold it, and every later entry waited behind it.

**Fix.** A log node allocates 4 MiB ahead, and the leader [counts a batch against the allocated pages](../log-backpressure.md) before it proposes it. A batch that does not fit fails alone.

**Cost.** If other files take the data disks' reserve too, no segment can be stored, and deletes stop once the tail files are full. They used to continue at the price of a gap.

**Tests.** `TestTailOnAFullDiskLimitsTheCommitsOnlyIfTheQuorumNeedsIt` in `internal/meta/commit`, and `TestOnlyALogNodeAllocatesSpareBytes` and
`TestFullDiskRefusesFramesUntilASegmentCoversTheOldest` in `internal/data/logtail`.
