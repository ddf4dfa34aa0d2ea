# A corrected clock skipped `--delete-delay`

**Found by** the independent test of the clients and connectors.

**How it showed.** The mirror's clock was two hours slow for 4 s. With a delay of an hour, 50 of 50 copies were gone 10 s after their delete.

**Cause.** The mirror's wall clock alone measured the delay.

**Fix.** The answer to each report carries the source's clock, which the mirror advances by its monotonic clock. A delay starts by the later of the two clocks, and ends by the earlier.

**Cost.** A difference between the clocks lengthens the delay. It needs format 4.

**Rejected.** The monotonic clock alone does not outlast a restart.

**Test.** `TestDeleteDelayMustPassOnBothClocks`.
