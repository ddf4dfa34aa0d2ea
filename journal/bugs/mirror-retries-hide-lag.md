# The lag omitted accepted changes that a full destination refused

**Found by** the independent test of recent fixes.

**How it showed.** 80 s after `mirror accept`, the status showed a lag of 1.9 s beside 61 failed changes.

**Cause.** [An earlier fix](mirror-held-replacements-block-deletes.md) moved these uploads to the retries, which the lag ignored.

**Fix.** The retry after a full or overloaded destination keeps the time of its change, and the lag covers it.

**Cost.** The lag stays at the oldest such time until the last of these retries ends.

**Test.** `TestFullDestinationEndsAComparisonAndKeepsTheLag`.

**Limit.** A reading of the fix found that a retry loses that time if it next fails with another error, also if the overload then returns.
The key still counts as failed. This is **open**, and no fix was built: `TestKnownBugLagOmitsAnOverloadedRetryAfterAnotherError`.
