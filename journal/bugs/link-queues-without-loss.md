# A link that queued without loss was not bounded

**Found by** the developers' measurements of overload. No data was lost and no answer was wrong.

**How it showed.** On an overloaded link with a deep queue, a gateway refused nothing, and every request took seconds.

**Cause.** Loss between nodes was the only signal for [the bound on clients' transfers](../congested-link.md).

**Fix.** The link also counts as congested while every active connection to other nodes, of at least two peers, has a smoothed round trip 100 ms above its shortest.
The kernel measures both, so neither a distant peer nor a busy process counts. The delay only turns the bound on, and does not set its size.

A cluster with three data nodes and `photostore bench --overloads 5 --concurrency 8 --duration 8s --expect-continue` shared the loopback interface of a network namespace,
with `tc qdisc add dev lo root tbf rate 400mbit burst 256kb limit 500mb`. No packet was dropped. The host was busy, so the figures are rough.

| Build | Runs | 503 answers | Thumbnail p99, s | Drain, s |
|---|--:|--:|--:|--:|
| Without the fix | 1 | 0 | 5.5 | 40 |
| With it | 2 | 1,183 and 984 | 1.6 and 1.0 | 5.6 and 4.0 |

One run at 0.9 times the capacity had no refusal.

**Cost.** One more `getsockopt` for each active connection at each check. Slow clients count against the bound while the link queues, also if other traffic fills it.

**Tests.** `TestLinkThatQueuesWithoutLossIsBounded` and `TestDelayedAcknowledgementsAreNoCongestion` in `internal/gateway`.
The same model without traffic to other nodes is [still open](overload-shedding.md).
