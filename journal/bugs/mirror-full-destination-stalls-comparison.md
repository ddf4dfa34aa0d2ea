# A full destination stalled a hold's comparison until `mirror accept`

**Found by** the independent test of recent fixes.

**How it showed.** With 3,000 missing objects, the comparison did not end and `held.jsonl` stayed empty.

**Cause.** The scan's uploads waited for space, and [moved to the retries](mirror-full-destination-deadlocks-hold.md) only after an acceptance.

**Fix.** During the comparison they move there after four attempts, and [stay in the lag](mirror-retries-hide-lag.md).

**Cost.** A destination that only throttles can show failed changes during a hold.

**Test.** `TestFullDestinationEndsAComparisonAndKeepsTheLag`.
`TestAcceptanceCoversOnlyListedChanges` used this stall as its backlog. Its uploads now block instead, and its assertions are the same.
