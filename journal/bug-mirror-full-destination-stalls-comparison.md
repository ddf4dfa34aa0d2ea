# A full destination stalls a hold's comparison until `mirror accept`

**Found by** the independent test of recent fixes, in one run.

**How it showed.** With 3,000 missing objects, the comparison did not end and `held.jsonl` stayed empty. Repeated early acceptances ended it.

**Cause.** The scan's uploads wait for space, and [move to the retries](bug-mirror-full-destination-deadlocks-hold.md) only after an acceptance.

**Fix.** **Open**, and no fix was built. They could move there at once, but a destination that only throttles would then show many failed changes.

**Test.** `TestKnownBugFullDestinationStallsTheComparisonBeforeAnAcceptance`.
