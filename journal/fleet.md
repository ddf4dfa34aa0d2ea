# The fleet on separate machines

## Problem

The store had only run on one machine. The goals were 68,000 requests a second for five minutes on 300 data nodes, then 136,000, and the
same limits through joins and faults. [The figures of 0.1.0](performance-0.1.0.md#fleet) have the hardware and the final figures. Every figure here is one run.

## 330 and 1,000 processes on one machine

| Observation | Explanation |
|---|---|
| An idle data node at 1,000: 0.16% of a core, 36 MB | Within the goal of 0.5% and 40 MB |
| The idle leader: 30% of a core | 1,000 heartbeats a second, each waking a thread. In the profile, system calls are 30%, the scheduler 24% and the controller's step 12%. The heartbeat interval grows with the fleet, so this does not grow further. Not changed |
| 300 nodes on 10 shared cores could not serve 4,000 requests a second; GET p50 was 200 ms | The cores were saturated, partly by other jobs. One machine cannot say anything about the latency of such a fleet |
| After 670 nodes joined at once, the data nodes used 24 cores for at least 8 s, and the leader changed | Not profiled in time. Each new node opens a TLS connection to most of its sources, which is the likely cost |

The last row led to one change. A heartbeat that was 100 ms late made its node ask for the leader, and that read was hedged to all five members
within 50 ms. A late leader therefore got 5,000 more handshakes and reads. Data nodes now wait 500 ms for each step. The gain was not measured by itself.

Joins more than 2 s apart can still move 9.5%, and the planner cannot avoid it: a node that has already copied a 301st of the data must give
some back when the 330th arrives. It takes a copy that ends within seconds, so it concerns only nearly empty clusters.

## Latency at 68,000 requests a second

No machine was near its CPU limit, yet the first run missed the limit. Runs of 10 to 15 s, in the order in which they were made, without any failed request:

| Gateways | Overlap delay of lookups, commits | Other change | GET p50 | GET p99 |
|--:|---|---|--:|--:|
| 24 | 2, 4 ms (the former defaults) | | 27 ms | 60 ms |
| 24 | 10, 20 ms | Hedge after 60 ms | 21 ms | 55 ms |
| 12 | 10, 20 ms | Hedge after 60 ms; warm caches | 22 ms | 50 ms |
| 12 | 2, 4 ms | | 22 ms | 95 ms |
| 12 | 4, 25 ms | Hedge after 30 ms | 19 ms | 66 ms |
| 12 | 4, 25 ms (chosen) | Lookups prefer the leader (chosen) | 20 ms | 56 ms |

**The median is messages.** A batch takes about 10 ms here, so with delays of 2 and 4 ms each gateway sent a batch at every expiry. The leader
used 4.5 of 8 cores at half the target, and only 5.0 at the whole. Fewer batches lowered the median in both pairs. Groups of three keep the
former delays, because the main job was measured with them.

**The tail follows CPU steal, and a wrong guess.** With equal load and no CPU steal in the last samples, the gateways' mean GET latencies ranged from 12 to 26 ms. The guess was that
some had moved to a follower, whose reads cost two more hops in a group of five, so lookups now prefer the leader. The range remained 12 to 29 ms, and this time it followed
the steal time: 12 to 13 ms on machines with 2% of a core stolen, and 19 to 29 ms with 35 to 110%. The preference stayed, since the later runs include it, but its gain is within the noise.

Requests go to the gateways in turn, so one slow gateway in ten decides the p99. Two five-minute runs were stopped once they had clearly failed:

| Gateways | Stopped after | GET p99 | Cause |
|--:|--:|--:|---|
| 12 | 64 s | 64 ms | Five gateways with steal |
| 10, chosen for low steal | 111 s | 64 ms | One gateway with 130% steal answered 7.8% of its GETs late; the others at most 0.6% |

The third run omitted that gateway and lasted the five minutes. Most of its first 80 seconds were within the limit. Another gateway then averaged 70% steal and had by far the
most late answers, and p99 was again 64 ms. Choosing machines does not work when the steal moves, so there was no fourth run. Steal is a correlation here: no run had quiet machines,
and several generators had steal too. The two smaller clusters ran on other machines during the preload, and the tests of 1,000 nodes and of photos during the read-back.

At 136,000, 24 gateways failed no request in three runs (GET p99 116, 91 and 108 ms), and 12 gateways refused 6.7%. A GET is a chain of four to six round trips: client, lookup,
the wait for a ReadIndex round, that round, and the data node. Leader leases would remove two of them, and were not built, because they make P2 depend on clocks.

## An overload that did not end

Four seconds after the killed leader restarted, GET latency rose to 430 ms for a second, for a reason that was not found. The gateways then refused 216,231 GETs over 15 s, at a load
that they had served before. The repair after the double power loss had the same effect for 2 s.

The read gate's target was 15 ms, and a GET took 12 to 29 ms in these gateways without any overload. Once overloaded, a gate lowered its limit until the latency met the target, refused
the remainder, and so stayed overloaded. The fallback for an unreachable target did not apply, because the target was reachable at a low enough limit.

| Option | Outcome |
|---|---|
| A higher fixed target | Not tried. It would slow the admitted requests on fast networks, and fail again on slower ones |
| Twice the usual latency, between one and three times the configured target (chosen) | In simulation, refusals end within 1 s of the stall; before, they lasted to the end of the run, 4 s |

A second kill and restart on the fleet refused nothing, but it had no spike after the restart, so only the simulation shows that the change works.

## Mistakes in the procedure

- Profiles of the leader under load are missing, because the monitoring port needs `--pprof` on a public address. The packet rate as its limit is an inference from a tunnel thread at 55 to 60% of a core.
- In the run with 1,000 nodes, one machine lost power during the preload, earlier than planned. Its 48 nodes were repaired and then returned, and that rebalance overlaps the join, whose bytes are therefore not reported.
  PUT p99 reached 819 ms in one second after the second power loss, and this is unexplained.
- The gateways of the five-minute run and the fault run had the chosen delays set by a patch, before the commit that makes them the default for groups of five.


## With quorum reads

300 data nodes on 60 machines of 2 cores, 5 members of 8 cores, gateways and 12 generators of 4 cores, 2 million objects of 1 to 4 KiB.
Requests go to the gateways in turn. One run of 12 to 15 s for each row, none with a failed request.

| Rate | Gateways | Wait before a second round, commit | GET p50, p99 | PUT p99 | Rounds a second at each member |
|--:|--:|---|--:|--:|--:|
| 68,000 | 24 | 2, 4 ms | 13, 32 ms | 60 ms | not recorded |
| 136,000 | 24 | 2, 4 ms | 21, 95 ms; repeated: 21, 111 ms | 125, 158 ms | 9,200 |
| 136,000 | 24 | 5, 15 ms | 21, 70 ms | 120 ms | 5,100 |
| 136,000 | 48 | 8, 30 ms | 14, 55 ms | 121 ms | about 12,000 |

A longer wait made the tail shorter, so the members were bound by packets. The wait alone does not bound the rate, since a round that
returns sooner is followed at once. Members now report the number of gateways, which share 8,000 rounds and 2,000 commits a second.
A quarter to 40% of the rounds were hedged, all to the member that had applied most, which is the leader. They now go to the fastest.

**Moving data was the worst fault.** In the first fault sequence, at 68,000/s, no request failed, and a frozen leader gave a GET p99 of 29 ms.
But the retirement of 30 nodes gave 606 ms, and PUTs 2.1 s. The guess was that 300 nodes overloaded the 30 sources. Those were at 70% of a core
of two. The destinations were saturated: a vnode held about 90 small blobs, so one step of 2,048 blobs opened connections to dozens of
sources, each late fetch opened another for pings, and so did each of 48 gateways. The budget saw none of it, because it measures reads inside the node.

| Change | Worst second while 30 nodes retire, GET / PUT |
|---|--:|
| None (two runs) | 606 / 2,114 ms; 524 / 1,556 ms |
| Steps start small and follow the heartbeat's round trip; one source for a small partition; no ping to a peer that sends anything | 126 / 241 ms |

The three changes were measured together. The second run's remaining tail was there before the retirement and after it: one gateway of 48 had
two of its four cores stolen, and was the only one with more than 40 GETs above 50 ms in 8 s; it had 4,011. With requests in turn it gets 2% of them, so it alone
decides the p99. No server can repair that, but a load balancer does, so `bench --least-connections` was added.

**Cold gateways.** 48 gateways that had never called a data node got 136,000/s at once. They took 20 s to recover, with a p99 above 5 s and
20,286 failures. Gateways now connect to all data nodes in advance, 5 ms apart.

## The final runs

The data nodes' machines had 4 cores here, and there were 48 gateways. [The summary of the runs](performance-tables.md#fleet) has the figures.

- Cold gateways no longer failed a request at 136,000/s.
- In the five-minute run one generator saw a GET p99 of 737 ms, and the other 15, which used the same gateways, 27 to 43 ms. Its machine had 370 s of steal, and theirs 30 to 210 s.
  Four generators began 10 s early by mistake, so the results could not be merged, and the whole rate lasted 290 s.
- The first fault run lacked the leader's partition and kill. In all three, the join had not settled when the next fault came.
- Of the 13 seconds over a limit, 7 were PUTs during an election, 3 were GETs when the repair of 10 nodes began, and 3 came during the first retirement.
- For a few seconds after an election the status counts only the nodes that have reported to the new leader, so it shows too few bytes, and `degraded`.

## Five minutes at 136,000/s, repeated

The generators' machines had 8 cores in place of 4, so that stolen time would leave them enough. The servers' machines had the same sizes, and none was chosen or omitted (56121a6).
All 40,805,146 requests succeeded, with a GET p99 of 30 ms and a PUT p99 of 120 ms. No second of the merged result was over a limit; the worst had 47 and 222 ms.
The generators' steal was 10 to 221 s, and their own GET p99 27 to 43 ms. All 6,814,146 objects were read back. One run does not prove that the earlier miss was the generator's.

A repetition at 0dae420, which has the pacing and sends no lookups to the leader, was void. Each generator began its load right after its own part of the preload, so 14 of 16 looked for
an object that the last one had probably not written yet, and exited. The other two, which had finished last, ran for five minutes without a failure, at 17,000/s together.
