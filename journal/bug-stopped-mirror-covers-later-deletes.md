# A stopped mirror's report covers later deletes after a clock correction

**Found by** a reading of the fixes.

**How it showed.** In a test of the index and the status, a shared clock was an hour fast at the last report. `erased_until`, on which `check-erased` relies, covered a delete that followed the correction.

**Cause.** Only a running mirror [corrects its progress](bug-mirror-shared-clock-hides-lag.md).

**Fix.** The status discards an `erased_until` that is 15 s or more in the future. The bug is **open** once the clock has reached that time. The index could reset the reports when its clock decreases, but sees no decrease if it was down for longer than the step; that was not built.

**Test.** `TestMirrorReportFromTheFutureProvesNoErasure` and `TestKnownBugStoppedMirrorCoversLaterDeletesAfterAClockCorrection`.
