# With a slow clock, the hold for a restored destination revived deleted objects

**Found by** the independent test of the clients and connectors.

**How it showed.** The mirror's clock was 10 minutes slow. It uploaded a photo that had been deleted after a fail-over, and `held.jsonl` was empty.

**Cause.** The source's time of the object was compared with the mirror's time of the hold.

**Fix.** The hold is dated by the later of the mirror's clock and the source's.

**Cost.** It needs format 4. The source's reading can be a second old, and an object from a gateway with a fast clock still counts as newer than it is.

**Test.** `TestHoldIsDatedByTheLaterClock`.
