# Admission control in the gateway

The queue and the weights described here are superseded by [gateway-queues.md](gateway-queues.md).

## Problem

Two requirements conflict. A leader failover stalls every request for over a second and must cause no
error, which needs a long queue. At twice the capacity the excess must get a quick 503 and the rest
must stay fast, which needs no queue and a low concurrency limit. The right limit depends on the
object sizes and the disks.

[The first design](adaptive-request-limit.md) adapted its limit to latency, and failed. [Fixed limits](#second-design-fixed-limits) replaced it.

## Second design: fixed limits

### Why the adaptive limit was deleted

A unit is held for a client's transfer or for a batch's round trip. A lower limit shortens neither, so the limit fell to its minimum and stayed there.
With uploads of 2 s at 1.4 times the capacity, throughput fell from 34 to 5 a second. On the fleet, the gateways refused 193,000 requests in 7 s after a
paused leader resumed, although the rule in [fleet.md](fleet.md#an-overload-that-did-not-end) was meant to prevent just that.

Now the limits are constants, and only the queues decide. No state outlives a backlog by more than 0.5 s, so nothing has to recover.

### Options for the queue

These were compared on paper. The chosen one is checked by `gate_test.go`, over random batch costs, hold times of up to 2 s, stalls and loads.

| Option | Outcome |
|---|---|
| First in, first out, with a timeout of 2 s | No refusal in an election, but every admitted request waits 2 s in an overload |
| Last in, first out, with a timeout | Admitted requests are fast. After an election of 0.8 s at 90% load the oldest waiter needs 8 s, so it is refused |
| Refuse when the queue has not shrunk for two intervals | At 200 requests a second, the noise of an interval exceeds the drain at 90% load |
| A queue that has not been empty for 1 s, plus 20 times the stalls in it, is overloaded. Oldest first after a stall, otherwise newest first (chosen) | At 1.1 to 5 times the capacity: at least 90% goodput, no refusal 1 s after the overload, and none for a stall of up to 1 s at up to 90% load |
| The same, and remember a refusal for 1 s instead of 0.5 s | A shorter tail at 1.1 times the capacity, but refusals more than 1 s after a long stall, in 1 of 16 seeds |

The test's first bounds were wrong for hold times of 2 s. Units are not preempted, so after a stall they are all taken at once, and the next waits
last 250 ms. For the same reason a key that starts beside a flood gets its share only as the flooder's requests end.

Fair shares count held units and not admissions, since one listing may cost a hundred lookups. The signature is checked against the cached secret
before a request queues, and only then. Trusting the key that a connection last used would be cheaper, but a proxy shares connections among keys.

### Pauses of the gateway

A gate saw a stall only as a gap between admissions while it had waiters. During a pause of the process the requests wait in their sockets, so the backlog looked like an overload after 1 s.
With pauses of 100 to 300 ms at 90% of the capacity, 5 of 16 seeds of `gate_test.go` had refusals. The pause detector now reports the pause to the gate, and none has.

That did not suffice on real processes. With one of two gateways stopped for 150 ms at 99,000 requests a second, 6,054 were refused by a queue that had been non-empty for exactly 1 s and knew of no stall.
The likely cause is the client's own backlog, which also reaches the gateway that was not stopped. [Small backlogs](#small-backlogs) has the fix. With a burst tolerance of 2 s, the p99 wait at 1.1 times the capacity rose to 663 ms in one seed of `gate_test.go`,
whose bound is 500 ms.

### What fixed limits cost

With all other nodes on one core, the cluster is the bottleneck, and an admitted request takes the limit divided by the rate. At 12,000 offered:

| Variant | Successful a second | GET p50 | GET p99 |
|---|--:|--:|--:|
| Adaptive limit | 8,632 | 33 ms | 208 ms |
| Fixed at 512 | 7,089 | 91 ms | 254 ms |

The runs had different loads beside them (closed loops of 10,927 and 7,976 a second). A lower default would refuse work on a network with slow round trips, which is the worse fault.

Two remedies were considered and not built. Data and metadata nodes cannot shed by the age of a queue when their CPU is the limit: the requests wait in sockets and within one batch, and a refused read
returns as a retry. A lower limit during an overload shrinks the batches, and costs as much as it gains (`scripts/bench-capacity.sh cluster`, a flood, one run each at a load average near 45):

| `--max-requests` | Successful a second | Within the latency limits | GET p50 |
|--:|--:|--:|--:|
| 512 | 14,695 | 7,791 | 41 ms |
| 128 | 8,694 | 6,026 | 30 ms |
| 64 | 5,580 | 4,407 | 35 ms |

## Small backlogs, weights and open loops

Unless stated, the figures of this section are from an idle guest with 32 AMD EPYC cores. "Timely" means within the latency limits, from the intended start.

### Small backlogs

A client with a pool of connections turns any pause, its own or another gateway's, into a queue of constant length at the gate. That looks like an overload for as long as
the client's backlog lasts. Only time tells them apart, so the question was where a longer tolerance is harmless.

| Option | Outcome in `gate_test.go` |
|---|---|
| A tolerance of 3 s for every backlog, and waiters of 1 s go first | The p99 wait in an overload rose to 1 to 1.5 s in 5 of 16 seeds. Ten clients on four slots were still refused after a stall of 60 ms |
| 4 s, only for a backlog of less than 0.5 s of work | One seed with holds of 2 s had a p99 wait of 590 to 700 ms against a bound of 500. Backlogs of 0.3 s and 0.25 s changed little |
| The same, unless the gate refused in the 4 s before the backlog began (chosen) | All bounds hold |

The ten clients showed two more faults. A standing queue of a few milliseconds was never empty, so it counted as overloaded, and any delay caused refusals. And once the newest went
first, the oldest stayed old however short the queue was. A backlog is now measured by its length divided by the admission rate, and its age starts when it was last short.

After an observed stall the queue was served in order. A storm of new connections stalls a gateway on one core by itself, and the first 3 to 5 s of an overload then had a GET p50 of 500 ms.
Now the newest go first there too, except waiters of 1 s and a queue that fits the capacity. Without the last exception, three seeds with holds of 2 s exceeded their bound.

| One of two gateways stops for 150 ms, at 110% of a closed loop of 512 (110,000 to 124,000/s) | Refused | Late in 5 s, thousands |
|---|--:|--:|
| Before | 0, 0, 0 | 286, 197, 259 |
| After, with the descriptor table below | 0, 0, 0 | 136, 81, 65 |

These runs did not repeat the 6,054 refusals. Stopping the generator for 300 ms did, with `--max-requests=8` and 512 connections, at 85% of a closed loop. Both versions ran at once on a machine
with a load average of 100 to 127. In the last three runs of the first series most requests were late, probably because the capacity had fallen below the offered rate.

| Refusals in each run | First series, 6,800/s | Second series, 5,800/s |
|---|---|---|
| Before | 1,544, 1,615, 1,577, 3,163, 20,658 | 90, 0, 0, 0, 0 |
| After | 0, 0, 898, 1,351, 10,353 | 0, 0, 0, 0, 0 |

### Where an open loop queues

In the generator. Its 4,096 connections were all held, and it sent the oldest due request first, so every request was late before it left. In an overload with `--queue-timeout 5ms` and 14,000 connections,
a gateway had 9,100 to 13,300 requests at its gate, 45 to 210 unread sockets, and an accept queue of 173 in the first sample and 0 afterwards. So the gate has the rest of the queue, not the kernel or Go's run queue.

The generator now reports requests that are late only through its own queue, and can drop them as a load balancer does. Its default is unchanged, since dropping would hide a stall from the percentiles.
A client that neither drops nor reorders still gets almost no timely answer from a gateway whose cores are the limit. That needs a refusal for less than 2.5% of an answer. In a profile on one core, the write to the socket
was 23% of the CPU and the read 6%, and a refusal needs both.

### Goodput

Timely answers a second in thousands, without the first second, in three runs. The closed loops are within the limits. The one-core groups ran side by side, so the host's load differed between their rows.

| Bottleneck | Closed loop | Offered | Before | After |
|---|--:|--:|--:|--:|
| A gateway on one core | 18.6, 15.3, 16.7 | 120% | | 13.4, 13.9, 14.9 |
| | the same, and before: 17.8, 14.9, 17.1 | 500% | 14.7, 14.6, 13.8 | 17.2, 17.5, 16.6 |
| All servers on 16 cores, 9,000 connections | 108, 112, 100 | 500% | | 115, 115, 119 |
| All other nodes on one core | 26.9, 23.6, 22.1 | 200% | | 42.1, 38.7, 36.5 |
| | | 500% | | 38.9, 37.7, 39.4 |
| Objects of 2 MB | 2.8, 2.4, 2.5 | 200% | 0.4, 0.3, 0.3 | 4.0, 3.5, 4.0 |

The last two closed loops have 256 and 32 clients, and are below the highest rate within the limits, which was not searched. The first second reaches 50 to 90% on one core and on 16, because it opens the connections.

On one core, one refusal for 8 admissions gave 76% at 120% and 500%, and one for 24 gave 82%, in one run each. The pace is now 16, which still refuses an excess of 6% quickly. At one for 8, a profile attributed 3.8% to
verifying the signature before a request queues, and 2.5% to the gate; the refusals add about 4%. The profile attributes the rest, up to 14%, to no single function. Skipping that verification showed no gain above the noise of a busy machine.

**The p99 of admitted requests still misses.** The median GET takes 4 to 31 ms, but an admitted request's p99 is 36 to 100 ms on one core, 70 to 110 ms with the slow cluster, and 60 to 340 ms with photos.
In the first 4 s, and in any second whose waiters are still queued when the overload ends, it is up to seconds: those waiters are served late instead of refused. On 16 cores that happens to about a tenth all the time. The likely cause is that a pool's connections
gather at one gateway and then at the other, so that each queue drains now and then.

### Large objects

One run each, at twice the closed loop:

| Variant | Timely a second | GET p50 | GET p99 |
|---|--:|--:|--:|
| A limit of the rate times 12 ms, set while the gateway refuses | 0 to 200 | 770 to 1,081 ms | over 860 ms |
| `--max-requests=12` | 3,300 to 3,600 | 10 to 15 ms | seconds, from late waiters |
| `--transfer-memory=64MiB`, with a target delay of 15 ms | 2,500 to 3,100 | 10 to 14 ms | 62 to 73 ms |
| A weight for each 64 KiB of the mean size (chosen) | 2,800 to 4,700 | 4 to 23 ms | 60 to 338 ms |

Why the first did not take effect was not examined, since it also failed below. A smaller transfer memory would limit clients of a few MB/s, which hold it while they transfer. The weight bounds only the work in the cluster, and
depends on no latency. A weight for each 32 KiB was no better, on a disturbed host. The median PUT of the chosen row takes 0.3 to 1.3 s, against 1.5 s before, and misses its limit.

With weights, 256 clients that each wait for their last photo would have been an overload. A queue of at most half of the limit may therefore be ten times as long as the target delay.

### A slow cluster

The limit of the rate times 12 ms lowered the timely answers from 13,000 to 8,500 a second, and the GET p99 was still 72 to 151 ms, against 108 to 148. With all other nodes on one core, a closed loop of 128 has a p99 of 22 to 25 ms at 8,500 a second, and
one of 512 has 55 to 61 ms at 14,900. That is the time in the cluster alone, to which the gate adds up to 15 ms and the generator 5. Meeting 50 ms costs 40% of the throughput, and refuses work that the cluster can serve. The limit stays fixed.

[Slow clients](slow-clients.md) have their own entry.

## Related entries

- [An adaptive request limit](adaptive-request-limit.md)
- [The cost of refusals](refusal-pacing.md)
- [Growing the descriptor table at the start](descriptor-table.md)

## The resource of a refusal

`photostore_gateway_refused_requests_total` names the access key and the exhausted `resource`:

| `resource` | What was exhausted |
|---|---|
| `reads`, `writes` | `--max-requests` |
| `memory` | `--transfer-memory` |
| `link`, `cpu` | The gateway's network link, or its cores |
| `index` | The number of concurrent listings and bulk deletes |
| `share`, `limit` | An access key's fair share, or [its limit](../docs/access.md#limit-an-access-key) |
