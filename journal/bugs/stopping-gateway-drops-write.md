# A stopping gateway dropped a write without an answer

**Found by** the review of release 0.3.0. The independent stress test reproduced it.

**How it showed.** A copy that was slowed by stalling data nodes had its connection closed 30 s after SIGTERM. A PUT that meets every timeout takes 32
s, and the test of that relation had been split into two weaker ones.

**Cause.** The drain closed the remaining connections. No timeout can cover every request, because a copy has any number of blobs.

**Fix.** After 35 s the gateway cancels its requests, which answer 503. It closes what remains 5 s later.

**Cost.** A stop can take 40 s instead of 30. A cancelable context costs each call to another node a registration.

**Tests.** `TestRequestThatOutlastsTheDrainIsAnswered`, and the single relation in `TestTimeoutsAndLimitsKeepTheirRelations`.
