# Routing around failed and late data nodes

The thresholds and the choice of a replica described here are superseded by [replica-choice.md](replica-choice.md).

## Problem

A write needs all N owners, so with 6 nodes one frozen node blocks half of all writes and a sixth of
all uncached reads. The placement map reports a failure only after a heartbeat timeout and a commit,
and no request may take more than 250 ms. Repeating every late request would double the load on a
disk that is late only because it is saturated.

## Design

- The gateway keeps its own view of each node, separately for reads and writes.
- A late call is never cancelled. Its node is avoided until the call ends, so the call is also the
  probe. With a fixed penalty, more requests would pay a hedge delay each time the penalty expired.
- A write is late relative to its own fastest owner: three times that latency, and at least 40 ms.
  Saturation slows all owners alike and so triggers nothing. A read is late after four times the
  typical latency for its size, between 10 and 100 ms.
- Hedges have a budget of 5% of the bytes moved, plus a burst of 64 MiB. A hedge around a node that
  has answered nothing for 100 ms is free, so noise cannot spend the budget that a freeze needs.

## Measurements

Six data nodes, two gateways without a cache, 10,000 requests a second in an open loop, 60:8, uniform
keys, small objects. The fault starts in the second of 6 measured seconds. "Slow" stops the process for
90 ms of every 100 ms. "Off" is a build in which no call is ever late. One run each, on a shared 32-core
machine with a load average of 35 to 57. The rate was chosen by hand, not as 70% of a measured peak.

| Fault | Hedging | Errors | GET p99 / max, ms | PUT p99 / max, ms | Seconds over the limits |
|---|---|--:|--:|--:|--:|
| none | on | 0 | 9 / 15 | 21 / 35 | 0 |
| killed | on | 0 | 21 / 71 | 47 / 69 | 0 |
| frozen | on | 0 | 16 / 30 | 33 / 60 | 0 |
| frozen | off | 902 | failed after 4 s | failed after 5.8 s | 3 |
| slow | on | 0 | 19 / 32 | 62 / 83 | 0 |
| slow | off | 0 | 93 / 120 | 119 / 132 | 5 |

The maximum for the killed node fell in the second before the kill. A freeze costs a write one
straggler delay, as designed.

Not measured: the same faults with 2 MiB objects, and the gain from each blob preferring one replica,
which is meant to keep the owners' page caches disjoint and needs more data than memory to show.
