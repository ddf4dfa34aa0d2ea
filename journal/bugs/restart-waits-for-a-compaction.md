# A metadata node's restart waits for a compaction (open)

**Found by** the measurements of restarts under load.

**Symptom.** After a burst of writes, opening the index took up to 3.5 s. The other members serve meanwhile, unless all restart at once.

**Cause.** Pebble's `Open` flushes the replayed log, which starts a compaction, and waits for it before it scans for obsolete files.

**Failed attempt.** [The code review](../code-review.md#why-a-metadata-node-restarts-slowly-after-a-write-burst) replayed the log in a first `Open` without compactions. The second `Open` still waited.

**Not built.** A `CompactionScheduler` of our own could refuse compactions until `Open` returns. That interface is experimental, and Pebble exports its own scheduler only for tests,
so ours would have to schedule every compaction.

**Test.** `TestKnownBugRestartWaitsForACompaction` blocks the output of compactions, and is expected to fail. With compactions disabled, its database opens at once.
The [slow reads of a cold group](../table-reads.md#what-remains) were measured once, on several hosts, and have no test.
