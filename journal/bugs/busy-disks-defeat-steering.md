# Vnodes move among equal, healthy disks

**Found by** the measurements of even bytes. It is fixed for busy disks, and open for saturated ones.

**Symptom.** On busy disks the bytes drifted by more than 1.8%, and vnodes moved without a join, a retirement or a fault.

**Cause.** A gateway avoided the nodes that had just received more writes, which undid the leader's write weights.

**Fix.** While the disks are busy, a gateway counts each node's deficit: the bytes that the weights assign to it, minus those sent, within 128 MiB either way.
A deficit scales down the node's queue time, both in the comparison of partitions and in the test for a busy owner. Slow, stalled and failing nodes are avoided as before.
In the model of six equal disks, a weight that should bring a node 9% more writes has this effect. Real disks have not been measured again.

| Clients | Share of the disks' highest rate | Gain before | Gain with the fix |
|--:|--:|--:|--:|
| 2 | 64% | 2.0% | 9.0% |
| 6 | 76% | -0.9% | 7.5% |
| 12 | 92% | 1.3% | 7.0% |
| 24 | 100% | 1.3% | 1.4% |

**What remains.** A saturated disk can get a larger share only if the others idle.

**Failed attempt.** The comparison of four partitions by queue time was the suspect. Without it the gain was 0.5 to 3.1% for 2 to 24 clients, so it stays.

**Cost.** In the model, up to 1.2% fewer writes on equal disks, 2.6% fewer beside two slow ones, and a longest write up to 20% longer.

**Tests.** `TestWriteWeightsApplyOnBusyDisks` in `internal/gateway/dataclient`. Saturated disks are a documented limit.
