# Held replacements blocked the held deletes at a full destination

**Found by** the independent test of recent fixes.

**How it showed.** After `mirror accept` with 3,000 replacements, the obsolete objects remained.

**Cause.** The uploads waited for space, and occupied every worker that could send the deletes that free it.

**Fix.** While released changes remain, an upload that meets a full or overloaded destination moves to the retries. The status counts it as failed until then.

**Test.** `TestHeldReplacementsDoNotBlockHeldDeletesAtAFullDestination`.
