# A repeated `undo` took back the writes that the first had skipped

**Found by** a review of the [same mistake in `restore --until`](restore-until-undoes-concurrent-changes.md).

**How it showed.** A client overwrote a key during an undo, which listed it as `skip`. The same command, run again, reverted that key. So did the repetition of an interrupted undo with the uploads in between.

**Cause.** Each run protected only the versions that were newer than its own start.

**Fix.** An undo now uses the records of `restore --until`, through `internal/ops/rewindguard`. They belong to the target time, and stay for a day. The undo's own comparisons with the newest version ID and the log index of its start are deleted.

**Cost.** Two more commits for each undo, and one more row for each selected key that a client changes meanwhile. An undo needs format 6.
If the mistake continues during a run, only an undo to another time returns those keys, which the summary says.

**Tests.** `TestRepeatedUndoKeepsTheWritesThatTheFirstHasSkipped`, `TestInterruptedUndoKeepsTheWritesBeforeItsRepetition`.
