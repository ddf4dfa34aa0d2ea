# One hung disk failed commits if it was alone in the second rack

**Found by** the independent test of the fixes.

**How it showed.** With five data nodes in one rack and a frozen one in another, DELETEs got 503 after 4 s until the map had that node as slow or down.

**Cause.** A [witness](unwitnessed-rollback.md) required two failure domains, and only the map could lower that requirement.

**Fix.** A round requires two nodes. It waits for the second domain and the further copies for at most 0.25 s, and only while a node can still supply them.

**Cost.** A witness from such a period is in one domain, so a rollback goes unnoticed while that whole domain is down.

**Tests.** `TestWitnessRoundEndsWithoutAHungRack`, `TestWitnessRoundWaitsForASecondRack`.
