# The cost of refusals

The entry [Admission control in the gateway](admission-control.md) states the problem and the method.
The pacing was deleted for [one rule for the queues](gateway-queues.md), and then [restored in a simpler form](saturated-cpu.md).

## Refusals are not free

Real processes, one run each, on 32 cores shared with other work at a load average of 30 to 70. The gateway has one core, and the workload is the
default of `photostore bench` with 4,096 connections. The figures are successful requests a second.

| Variant | Closed loop of 128 | 10,000 offered | 13,000 | 30,000 to 32,000 |
|---|--:|--:|--:|--:|
| Adaptive limit | 7,961 | 7,565 | 1,753 | not run |
| Fixed limits, quick refusals | 6,119 and 6,490 | 2,580 | 593 | 507 |
| The same, refusals deferred for 2 s while the CPU is saturated | 8,264 | not run | 7,831 | 5,230 |

The wrong guess was that the queue's policy decides. The core refused only 15,000 requests a second when it did nothing else, so a refusal costs half of a served
request, and the data nodes' answers wait behind thousands of readable client sockets. No policy that answers each request quickly can keep its goodput at five times the capacity.
A deferred refusal costs nothing while it waits, and holds back a client whose connections are limited. That client then queues on its own side, so `bench`, which measures from
the intended start, reports no goodput. By the gateway's own histogram, 91 to 94% of the admitted GETs took less than 50 ms.

A fixed budget of quick refusals would need no detector, but would also hold back clients of a gateway with idle cores. The length of Go's run queue does not show the backlog, which is in
the kernel. A pipe that passes through the same poller does.

The deferral was 8 s. With 2 s, a gateway under the race detector on two cores refused 440 of a burst of 4,000 requests that it was still draining.

## Pacing refusals

A deferral of 8 s is no quick 503, and it applied even to an excess of 1%. If a refusal costs r answers, quick refusals at L times the capacity leave (1 − L·r) ÷ (1 − r) of the throughput.
Keeping 90% at L = 5 needs r below 0.025. A profile shows mostly the socket calls that an answer needs too, and the throughput below implies r near 0.7. So a gateway whose own cores
are the limit must choose between quick refusals and throughput. One that waits for the cluster need not.

`scripts/bench-capacity.sh gateway`, one run each, at a load average near 50. The figures are shares of a closed loop of 128, about 10,500 a second. A flood is a closed loop of 4,096.

| Variant | 120% offered | 200% | Flood | Flood's GET p50 |
|---|--:|--:|--:|--:|
| Quick refusals | 52% | 26% | 34% | 82 ms |
| Every refusal after 8 s, while the pipe is slow | 87% | 77% | 78% | 28 ms |
| A delay that grows while the pipe waits for over 8 ms, and decays otherwise (*) | 62% | 55% | 38% | 61 ms |
| The same with 3 ms (*) | 43% | 70% | 63% | 26 ms |
| Every refusal after 1 s, while the pipe is slow (*) | 65% | 68% | 87% | 348 ms |
| One refusal for eight admissions, while the CPU time or the pipe shows saturation (chosen) | 80% | 77% | 83% | 34 ms |

(*) These gateways had been moved to their core after their start, and kept six threads. That was a mistake of the script, but it also showed that the pipe alone is a poor signal: its wait stayed below 8 ms while
refusals halved the throughput, and it recovered under a deferral, which then ended and refused thousands of waiters at once. The adaptive delay is the commit before "Pace refusals while the gateway's cores are saturated".

On 32 quiet cores, again one run each, with a closed loop of 15,800 to 17,100 a second:

| Variant | 120% offered | 200% | Flood | Flood, within the latency limits |
|---|--:|--:|--:|--:|
| Quick refusals | 37% | 20% | 20% | 9% |
| Every refusal after 8 s | 69% | 70% | 78% | 76% |
| Pacing | 79% | 82% | 94% | 90% |

With all servers on 16 cores and a closed loop of 95,000, a flood gave 115,000 a second, of which 102,000 were timely. An open loop at 200% gave 119,000, and hardly any was timely from its intended start,
because the generator's 4,096 connections were all in use. Quick refusals did not change that. With photos of 2 MB, on the busy machine, 200% kept the throughput, but a flood had a GET p50 of 672 ms.
A likely cause is that the transfer memory admits 256 photos at once.

Pacing keeps at least the throughput of the deferral, and refuses an excess of up to an eighth without a growing wait. The first 8,192 waiters of a backlog count as a burst, which keeps the case above.
No variant gives a pooled client timely answers once all of its connections are held, since it then queues on its own side.
