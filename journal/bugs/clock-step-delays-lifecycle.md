# A brief backward clock step stopped a sole member's lifecycle rules

**Found by** the independent test of the fixes.

**How it showed.** The clock of the only metadata node was 30 days slow for 5 s. Afterwards a rule that was due expired nothing.

**Cause.** The time for rules followed the clock back at once, but [gained only 10% on the uptime](one-host-expires-objects.md) on its return.

**Fix.** The index keeps the highest such time, and limits only the gain beyond it. A period with a slow clock now delays rules like a stop of the same length.
The maximum does not advance during that period, because the lead that a fast clock had gained would then outlast its correction forever.

**Cost.** One more field in the index's header.

**Test.** `TestBackwardClockStepOfASingleMemberDelaysNoRule`.

A clock that was [wrong at `init`](wrong-clock-at-init.md) needed a further fix.
