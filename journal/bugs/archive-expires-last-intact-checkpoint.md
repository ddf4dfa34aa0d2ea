# The archive removed its last intact checkpoint

**Found by** the independent test of recent fixes.

**How it showed.** On a full disk, a start with a shorter retention kept only a damaged checkpoint, and had no room for a new one.

**Cause.** Retention trusted a checkpoint whose manifest was readable. Since it runs before the first write, it also did so on a full disk.

**Fix.** A checkpoint is read against its checksums before the files that precede it are removed. That costs one read of each checkpoint. One without a list of checksums needed [another fix](unverified-checkpoint-expires-intact-one.md).

**Test.** `TestRetentionKeepsTheCheckpointBeforeADamagedOne` in `internal/meta/archive`.
