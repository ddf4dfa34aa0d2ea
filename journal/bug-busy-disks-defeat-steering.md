# Vnodes move among equal, healthy disks

**Found by** the measurements of even bytes. It is open.

**Symptom.** On busy disks the bytes drift by more than 1.8%, and vnodes move without a join, a retirement or a fault.

**Cause.** A gateway avoids the nodes that have just received more writes, which undoes the leader's write weights. In the model of six equal, busy disks, a weight
that should bring a node 9% more writes brought it 2%.

**Failed attempt.** The comparison of four partitions by queue time was the suspect. Without it the gain was 0.5 to 3.1% for 2 to 24 clients, against 1.0 to 2.2% with it,
so it stays. The avoidance of busy owners probably has the same effect, and the latency of writes depends on that.

**Test.** `TestKnownBugBusyDisksDefeatTheWriteWeights` in `internal/gateway/dataclient`.
