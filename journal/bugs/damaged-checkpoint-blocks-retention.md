# A damaged checkpoint blocked all retention

**Found by** the independent test of recent fixes.

**How it showed.** Five checkpoints had expired, the newest was damaged, and the disk was full. `backup --follow` removed nothing and exited.

**Cause.** The [verification before an expiry](archive-expires-last-intact-checkpoint.md) kept every file if it failed.

**Fix.** Retention starts from the newest intact checkpoint before the damaged one. Until a later one expires, each pass reads both again.

**Test.** `TestRetentionStartsFromTheIntactCheckpointBeforeADamagedOne`.
