# A forward step of both clocks shortens `--delete-delay` if the mirror is down

**Found by** a reading of the fixes.

**How it showed.** In a unit test, an immediate restart with both clocks an hour ahead counts an hour.

**Cause.** The monotonic clock does not outlast a reboot, so the wall clocks measure the downtime.

**Fix.** **Open**, and no fix was built. A reboot with that step and an hour without power give the same files and readings. Counting no downtime would lengthen the delay by every stop.

**Test.** `TestKnownBugStepOfBothClocksDuringDowntimeShortensTheDeleteDelay`.
