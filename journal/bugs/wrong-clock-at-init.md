# A sole member's wrong clock at `init` made lifecycle rules early or late

**Found by** a review of [the fix for backward steps](clock-step-delays-lifecycle.md).

**How it showed.** After a clock that was 300 days fast had been corrected, a forward step of 40 days expired a new object under a rule of 30 days.
After a slow clock had been corrected, that rule expired nothing in 60 days.

**Cause.** One time measured the age of every timestamp, although the timestamps before and after a step are on different scales.

**Fix.** `rows.SingleClock` records each step. The timestamps before a forward step keep a time of their own, which gains at most 10% on the uptime, and the later ones use the clock.
It keeps eight such ranges, and merges the closest towards keeping objects. A new rule with a future date also ends the right of the time for dates to return to its maximum.

**Cost.** Up to about 300 bytes in the index's header, only with one voter.

**What remains.** After a slow clock at `init`, a rule with a date is late, and no fix is possible. A slow clock that is corrected, and a correct clock that becomes fast, can give
every process of the host the same readings. The first history needs the object deleted, and the second needs it kept.

**Failed attempt.** Recording only forward steps failed the property test: after two backward steps, the timestamps between them had no limit.

**Tests.** `TestForwardStepAfterAFastClockAtInitExpiresNoObject`, `TestForwardStepAfterAFastClockAtInitPassesNoExpirationDate`, `TestSlowClockAtInitDelaysNoExpirationByAge` and
`TestNoSequenceOfClockStepsAgesATimestampBeyondTheUptime`. `TestKnownBugSlowClockAtInitDelaysAnExpirationDate` shows what remains.
