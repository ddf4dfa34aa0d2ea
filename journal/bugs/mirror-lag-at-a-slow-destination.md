# The mirror's lag exceeds 5 s at a slow destination (a limit)

**Found by** [the measurement against MinIO](../mirror.md#long-outages).

**How it shows.** At 2,000 writes a second the lag reached 5.4 s within 15 s. No object was lost.

**Cause.** Probably MinIO on one disk stored fewer objects a second than the source took, since the mirror used 1.3 of its 8 cores. No run has confirmed that.

**Why it is open.** Only a limit on the source's writes can bound the lag at such a destination, and an outage of the second site would then stop the first. No fix was tried.

**Test.** `TestKnownBugLagExceedsItsLimitAtASlowDestination` in `internal/ops/mirror` models that cause on a simulated clock.

**Outcome in release 0.5.0.** It is a [documented limit](../../docs/mirror.md#limits), and e74aec12 removed the test above.
