# Surviving a zone in a time that ignores the fleet

## Problem

With three zones, every partition has an owner in the one that fails. Each PUT waited for six heartbeat intervals, which grow with the
fleet, then for a plan, and then for substitutes. With the leader in the zone, that took 2.9 s at 30 nodes. At 930 nodes the slowest PUT took 8 s even
though the leader survived, and 3,000 nodes would have needed about 20 s. Meanwhile each waiting PUT retried every 25 ms.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Empty standby partitions, with owners outside each zone | A blob's ID fixes its partition, so an existing cluster has no empty one, and each outage would use a set up. The gain is small too: the commit waits for the election anyway |
| Standby owners beside the usual ones, activated by the commit | It changes I1, and the first write to each partition would be an epoch of the map |
| One compact command for a whole domain | The size of the commands was not the cost: 4,096 moves commit in 25 ms. It would have made the choice of substitutes a replicated rule |
| The leader pings a zone that gateways suspect | The pings begin only after the election, and add their timeout to it |
| Heartbeats alone, counted by zone | A new leader has none, and data nodes take 0.5 s or more to find it |
| **A gateway's pings and the leader's heartbeats must agree (chosen)** | |

Two facts made the last option enough. The leader gets up to 1,000 heartbeats a second, so a zone's rate does not fall as the fleet grows. And the gateway
gathers its evidence during the election, so a new leader that has heard nothing of the zone can act at once. The verdict is an ordinary change of health.
No stored format, invariant or rule of the status had to change, and racks and hosts gain as zones do.

A wrong verdict must be rare on a machine that is slow as a whole. The gateway therefore counts rounds in which another zone has answered, and not time,
and the leader requires heartbeats from other zones.

## Where the time went

Traces of single runs with 90 and 300 nodes, in ms.

| Step | First version | Now |
|---|--:|--:|
| Election | 220–260, or 550–600 for 30 s after the leader had been late | 220–460 |
| Until the new leader has the report and proposes | 10–45 | 6–15 |
| Commit of the health | 105–120 | 7–9 |
| Choice and commit of the substitutes | 35–40 | 13–20 |
| Gateways have the map | 25–60 | 7–35 |

We first suspected the gateways' hedge of map fetches. The 100 ms were the leader's own metadata client, which searched for the leader. It is now told.

The former choice of substitutes compared every candidate for every partition, and took the partitions in the order of their IDs. The number of a node's writable
vnodes was then left to chance. Now 32 random candidates compete, and a partition is passed over while an owner has its share. In the unit test,
each of 200 nodes is within 3 of the mean of 15.

## The return is the harder half

The first run with 3,000 nodes marked the zone as down and up again, and then collapsed. It had not recovered after four minutes. It kept 28 of 32 cores busy on average. Counting the dials at 300 nodes
showed TLS handshakes from three sources:

- Every late node started a search for a relay, which costs up to 19 handshakes, and those made other nodes late. A process now runs 8 searches at once,
  and a gateway none for the nodes of a suspect zone.
- Every data node checked its route to the lost leader before it asked for the new one.
- All substitutes were returned in one change, so 1,000 nodes connected to their sources together. Now 80 nodes a second do.

These changes were measured only together, and with the queue for handshakes and separate cores for the data nodes. The collapse did not recur. At 300 nodes on 4 cores,
the worst second of a return fell from a GET p99 of 203 ms and a PUT p99 of 524 ms to 62 and 128, in one run each, of which the second had the pacing.

Two more changes follow from arithmetic, and were not measured alone. A gateway no longer scans the map for each confirmation. And substitutes now take the share of the
unwritable partitions: with a uniform draw, the first node to return got 16 times its usual writes.

Before the change of the substitutes' share, these single runs had 8,000 requests/s, and all data nodes shared 20 cores. The other roles kept 8 to 11 of their 12 cores busy even without a fault.
[The last table](#runs-with-up-to-3000-nodes) has the later runs, at half the rate.

| Nodes | Fault | PUT p99 in the fault's second, ms | Later seconds over the limits | Slowest PUT, ms | Failed |
|--:|---|--:|--:|--:|--:|
| 930 | Freeze; cut; power loss | 528; 614; 434 | 5; 0; 4 | 545; 623; 1,343 | 0 |
| 3,000 | Freeze | 494 | 8 | 6,226 | 536 PUTs |
| 3,000 | Power loss | 823 | 6 | 999 | 0 |

The return at 3,000 nodes is not solved, and was not profiled. In the run with failures, the recovery log was late and leadership moved. The next things to try
are to mark the returning nodes as up a few at a time, so that gateways write to none that is still reconnecting, and to remove the following handshakes.

A node that starts or resumes still announces itself to all five members before its first heartbeat is answered. That can be five more handshakes for each. A restore's
timeouts depend on those announcements, so they were left as they are.

## A slow zone

Substitutes for slow nodes would be a few lines. But a disk without writes stops counting as slow after 10 s, so the zone would be dropped and restored in a cycle, and a busy
hour could cost every new object a zone. The status now says that uploads wait, and the operator decides.

## Emulation

The test machine's kernel has no netem, so `test/zoneloss` carries the packets between three network namespaces through TUN devices. Each data node has about 7 millicores there,
and the disks are in memory. The runs therefore show the cost of the protocol, and overstate that of handshakes. They say nothing about hard disks.

## The resulting sequence

1. A gateway whose call is late, and which has had no answer from that zone meanwhile, pings the zone. Until one of its nodes answers,
   reads try it last and uploads wait without retrying (`photostore_gateway_domain_probes_total`, `photostore_gateway_held_writes`).
2. After 0.16 s in which only other zones answer the pings, the gateway tells the leader. An election runs at the same time.
3. The leader marks the zone's nodes as down, unless one of them has sent it a heartbeat in the last 0.4 s.
4. It gives up to an eighth of the partitions a substitute in another zone. Every new object again has N copies, but in two zones,
   and the status is `DEGRADED`.

Substitutes copy no old data. When the zone returns, 80 of its nodes a second take their vnodes back, and copy only what was written without them.
Each gets its usual share of the uploads from the start, and the substitutes keep the rest.
A node that returns for the second time within a minute must first stay up for 10 s. A flapping zone thus keeps its substitutes, and
its next failure pauses no upload.

## Runs with up to 3,000 nodes

`test/zoneloss` runs three zones 2 ms apart on one machine, and fails the one that has the leader and a second of five members for 7 s. These are single
runs on 32 AMD EPYC cores, with 4,000 requests/s of 1 to 4 KiB and the disks in memory. No request failed. The limits are a p99 of 50 ms for GET and of 250 ms for PUT.

| Data nodes | Fault | PUT p99 in the fault's second, ms | Further seconds over the limits | Slowest PUT, ms |
|--:|---|--:|---|--:|
| 30 | Freeze; cut; power loss | 305; 295; 453 | None | 313; 315; 469 |
| 930 | Freeze; cut | 477; 391 | None | 492; 414 |
| 930 | Power loss | 422 | One at the return, with a GET p99 of 64 ms | 438 |
| 3,000 | Freeze | 524 | Four from the return on | 1,630 |
| 3,000 | Cut | 475 | Six at the return | 4,293 |

**The return of 1,000 nodes misses the limits there,** with all of them reconnecting on 8 cores. At 8,000 requests/s, the return missed them at 930 nodes too, and
536 PUTs failed in one run with 3,000. [Separate hosts](time-of-a-fleet.md#a-zone-fails-at-227000s) missed them too. Hard disks were not measured.

```sh
go build -o photostore ./cmd/photostore && go build -o zoneloss ./test/zoneloss
sudo taskset -c 0-11 ./zoneloss ./photostore /dev/shm/zones --data-nodes 3000 --data-node-cpus 12-19:20-25:26-31 --start-interval 10ms --outage 7s
```

## The confirmations of a returning zone

At full size, commits took 0.5 to 0.8 s during a return. On five cores with 60 data nodes and 65,536 partitions, the leader's apply loop was busy for up to 0.43 s of a second at only 500 requests/s, with confirmations and moves.
The 20 returning nodes shared one core there, which spread their confirmations. To get them at once, as from separate machines, 100 clients each sent 655 to three members, while another committed every 5 ms.
Two bursts in each run, alternating, on a machine that other work loaded:

| | Commit p50, ms | Commit p99, ms | Duration of the burst, s |
|---|---|---|---|
| Before | 224, 238; 428, 310; 349, 343; 167, 263 | 611, 470; 839, 668; 624, 512; 468, 539 | 0.5 to 0.8 |
| 8 KiB of confirmations in the log at a time | 24, 23; 51, 45; 47, 58; 24, 22 | 102, 59; 131, 146; 205, 653; 110, 54 | 1.0 to 3.1 |

The second and third run of each row shared their cores with the start of another cluster. The 653 ms were not explained.

| Option | Verdict |
|---|---|
| Each data node paces its confirmations to its share of a budget | Rejected on paper. A single restarted node would take as long as a whole fleet |
| Cheaper confirmations, such as one row for a node | Needs a new format, and the gateways would still fetch every changed partition |
| The leader admits a bounded size at a time | Kept. It needs no rate, and delays nothing while few nodes confirm |

**The limits are still missed on five cores, and the change gains nothing visible there.** In three alternating runs, the worst second of the return had a PUT p99 of 367, 350 and 520 ms before, and 305, 369 and 606 ms after.
The GET p99 was 220 to 522 ms before, and 246 to 504 ms after. The returning zone has one saturated core in that setup, and the leader another. The scenario `zone_return_exceeds_latency_limits` shows this. The full size was not run again.

The leader's other costs in 10 s of a return were 1.5 s for summarizing the whole map at each new epoch, and 0.8 s for building assignments. A gateway spent 0.3 s on new partition samplers. None of these was changed.
Each change of health that marks a node as up also scans all partitions inside the apply loop.
