# A stopped mirror's report covered later deletes after a clock correction

**Found by** a reading of the fixes.

**How it showed.** A shared clock was fast at the last report. `erased_until`, on which `check-erased` relies, covered a delete that followed the correction.

**Cause.** Only a running mirror [corrected its progress](mirror-shared-clock-hides-lag.md). The first fix, in the status, held only until the clock had reached that time.

**Fix.** From format 4, the index compares the members' time with its uptime, and subtracts a backward step of 2 s or more from every report. It also bounds
`erased_until` by its own time. Only a new pass raises that value, or a restarted mirror would bring the old one back. An index that was down for longer than
the step sees none, but then dates every later delete after the report.

Log positions were not used, because `--before` is a time, and the index keeps no position for an old one.

**Cost.** After such a step or `mirror forget`, `check-erased` needs a new pass of the mirror.

**Test.** `TestStoppedMirrorCoversNoLaterDeleteAfterAClockCorrection`, `TestBackwardStepIsSubtractedFromAMirrorsReport`, `TestOnlyANewPassRaisesAMirrorsErasure` and
`TestRestartedMirrorMarksItsErasureAsRepeated`.
