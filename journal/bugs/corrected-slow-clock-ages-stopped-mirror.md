# A corrected slow clock stays in a stopped mirror's lag

**Found by** the independent test of the fixes.

**Symptom.** The sole member's clock was an hour slow for 5 s while the mirror was stopped. The lag was then an hour too large, and `erased_until` an hour too early.

**Cause.** [The index subtracts a backward step](stopped-mirror-covers-later-deletes.md) from each report, and ignores a forward one.

**Why it stays.** The index cannot tell whether a forward step corrects an error or is one. Without the subtraction, `check-erased` passed for deletes that the mirror had not sent, which is worse.
No fix was built.

**Test.** `TestKnownBugCorrectedSlowClockAgesAStoppedMirror` is expected to fail.

**Outcome in release 0.5.0.** [The cluster time](../cluster-time.md) fixed it in b06bf7bb. `TestCorrectedSlowClockDoesNotAgeAStoppedMirror` replaced the test above.
