# The console was blank, kept an old lookup, and omitted reasons

**Found by** an independent test of the console.

**How it showed.** The page stayed empty while its first request hung. A lookup's answer stayed under a new key. With a member down it said `DEGRADED` without a reason, and it never said that the index was not recoverable.

**Cause.** Only an answer started the timer for a missing status, and only a submission replaced a lookup. The page derived its own reasons, from the partitions alone.

**Fix.** The timer starts with the page. An edit of the form removes the answer, and drops one that has yet to arrive. The page gets the [faults that decide the safety](stuck-member-counts-as-safe.md) from the console.

**Cost.** None.

**Test.** `TestConsoleReportsThatItsFirstRequestHangs`, `TestConsoleDropsALookupWhenItsKeyChanges` and `TestConsoleGivesTheReasonsForDegraded`.
