# A step of a shared clock skipped `--delete-delay`

**Found by** the independent test of recent fixes.

**How it showed.** The host of the mirror and the source was 14 minutes slow for 7 s. With a delay of 10 minutes, 50 of 50 copies were gone after 13 s.

**Cause.** Two wall clocks measured the delay, and they were the same clock.

**Fix.** The monotonic clock measures the delay. Each write of the state stores its reading, and a start adds the downtime that both wall clocks show. A forward
step of both while the mirror is down was [another bug](mirror-step-during-downtime.md).

**Test.** `TestClockStepsDoNotChangeTheDeleteDelay`. `TestDeleteDelayMustPassOnBothClocks` modelled a step by a sleep, which now rightly ends a delay, so it
covers a step during downtime instead.
