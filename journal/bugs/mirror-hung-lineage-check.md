# One hung HeadBucket stopped the mirror for 20 s

**Found by** the independent test of the fixes.

**How it showed.** With one request in ten hanging, 279 of 448 uploads were not mirrored within 5 s.

**Cause.** All workers shared one request for the lineage.

**Fix.** The check sends another request every 500 ms, and uses the first result.

**Cost.** Two requests a second for each bucket while the destination is silent.

**Test.** `TestLineageCheckDoesNotWaitForAHungConnection`.
