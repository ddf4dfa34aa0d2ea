# A short step of the source's clock postponed deletes by a day

**Found by** the independent test of recent fixes.

**How it showed.** The clock was a day fast for 7 s. The deletes of that time stayed delayed, also without `--delete-delay`.

**Cause.** A delay started by the later of two wall clocks.

**Fix.** [The monotonic clock](mirror-shared-clock-skips-delay.md) measures the delay.

**Test.** `TestClockStepsDoNotChangeTheDeleteDelay`.
