# The correction of a shared fast clock hid the lag

**Found by** the independent test of recent fixes.

**How it showed.** The status showed `0s behind, 21 pending changes`, and `check-erased` passed while the destination had the object.

**Cause.** The stored progress was in the future, and the source's clock did not bound it, being the same clock.

**Fix.** The mirror compares the wall clocks with the monotonic one, and subtracts a backward step of 5 s or more from its progress. A stopped mirror corrects
its report only when it starts.

**Cost.** After such a step, the lag can be too high until the earlier changes are sent.

**Test.** `TestCorrectionOfASharedClockDoesNotHideTheLag`.
