# A metadata node's restart waited for a compaction

**Found by** the measurements of restarts under load.

**Symptom.** After a burst of writes, opening the index took up to 3.5 s. The other members serve meanwhile, unless all restart at once.

**Cause.** Pebble's `Open` flushes the replayed log, which starts a compaction, and waits for it before it scans for obsolete files.

**Failed attempt.** [The code review](../code-review.md#why-a-metadata-node-restarts-slowly-after-a-write-burst) replayed the log in a first `Open` without compactions. The second `Open` still waited.

**Rejected on paper.** A `CompactionConcurrencyRange` of zero during `Open` is outside Pebble's contract, and would last until the next flush.

**Fix.** A `CompactionScheduler` of our own grants nothing until the database is open. A write that stalls on a full level 0 starts it early, or the open would never end.

**Tests.** `TestRestartWaitsForNoCompaction` and `TestRestartCompactsIfWritesWouldStop`.
