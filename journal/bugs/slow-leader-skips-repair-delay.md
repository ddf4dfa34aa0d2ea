# A leader's slow clock skipped the repair delay

**Found by** an independent test of expiry under wrong clocks.

**Symptom.** The leader's clock was an hour slow. A data node stopped, and then the leader did. The next leader declared the node dead at once and copied all its blobs.

**Cause.** The start of an outage was dated by the leader's own clock, and the next leader compared it with another one.

**Fix.** Outages and maintenances use the cluster time. That can step too, as after a long stop or `clock set`, so the leader also keeps each start on its monotonic clock
and moves the stored date by such a step.

**Cost.** One change of the map for each step during an outage.

**Test.** `TestRepairDelayIgnoresTheClocks`.
