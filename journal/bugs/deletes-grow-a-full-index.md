# Deletes of absent keys grew a full index

**Found by** the developers, as a remainder of [the budget for the reserve](delete-markers-fill-the-reserve.md).

**How it showed.** At the reserve of a metadata disk, each delete of an absent key added about 25 bytes for two grace periods. Only the rate of deletes bounded that.

**Cause.** Each delete leaves a row that orders it against delayed writes. A delete that finds nothing removes no other row.

**Fix.** From format 6, those rows share the 4 MiB of the markers that hide nothing. Beyond that, a batch with such a delete updates only [the hash slots](../delayed-mutations.md), whose number is fixed.
The slots then decide for every earlier known index, as they do for one that is older than the rows. They never miss a conflict.

**Rejected.** Refusing such a delete would fail the repetition of one that has succeeded. Charging every delete would bring false conflicts to the purge that ends the shortage.

**Cost.** While such deletes continue beyond the budget, a command can conflict with the change of another key in its slot. The gateway repeats it, or answers 503 if it was delayed.

**Test.** `TestDeletesOfAbsentKeysStopGrowingAFullIndex` in `internal/meta/index`.
