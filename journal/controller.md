# Controller and placement map

## Problem

The leader must detect failures among 1,000 nodes, keep writes possible while any N are live, and
turn a plan into bounded moves, without ever being able to lose data by a wrong decision. Timings
come from `go test -bench . ./internal/meta/controller` (1,000 nodes, 65,536 partitions) on a shared
32-core AMD EPYC machine.

## Safety is in the map, not in the controller

`ring.Map.Apply` alone decides when a former owner is released (I3), when a confirmation counts and
when a retirement is complete. The controller only proposes owners, with preconditions. It keeps no
durable state, so a leader change needs no handover. The one exception is the time at which a node
went down, which is in the map: with a timer per leader, frequent elections would postpone repair
without end. That time is a wall-clock reading, which is acceptable because an early repair only costs copies.

A confirmation stores the incarnation that gave it. A restart therefore revokes all of a node's
confirmations by changing one record and not 600.

| Operation | Cost |
|---|--:|
| Change one partition (copy-on-write chunks of 128 pointers) | 2.7 µs |
| Encode the whole map | 31 ms, 1.9 MB |
| Heartbeat without a new assignment | 0.4 µs |
| Heartbeat with an assignment, by a scan of the map (first version) | 1,970 µs |
| The same, from an index of partitions per node (chosen) | 28 µs |
| Step with an unchanged map, ten times a second | 0.18 ms |
| Step after a map change (one pass over all partitions) | 9 ms |

At one changed assignment per node and second, the scan would have taken two cores of the leader.

## Failure detection

Silence is measured on a clock that advances by at most 300 ms a step. A leader that was paused or
starved thus does not declare the fleet down. Nodes register through their heartbeats, so a fleet-wide
restart is a few Raft entries and not one for each node.

## Substitutes

With three racks and one out, no partition is writable. Replacing every absent owner would change all
65,536 records twice for an outage of seconds. The controller acts only when fewer than 1/32 of the
partitions are writable, and then changes 1/8 of them, those that need the fewest substitutes. A
substitute copies nothing until the node that it stands for is dead. In the simulated fleet, 3 of 6
nodes, 9 of 12, one rack of three and two racks of three out are all writable within 2 s, and copy
no old data after the nodes return.

## Bounding moves

A fixed number of vnodes in flight for each node suits 60 GB vnodes, but makes a cluster with tiny
vnodes wait for a heartbeat and two commits for every few kilobytes. The window is therefore 256 MiB
and at least 4 vnodes.

Two mistakes, both exposed by a test in which two nodes join, one of them is stuck and an old node is down:

- Any move in a partition with a down holder counted as a repair, and repairs postpone all
  rebalancing. In a large fleet some node is always down. Only the replacement of a node that is not
  expected back counts now.
- A partition changed to all its planned owners at once, so the stuck node also held up the healthy
  one, which stopped at 59 of its 96 vnodes. Now one owner changes alone when that does not worsen the spread.

After both fixes, 4,000 seeds of random joins, stops, restarts, retirements, full disks and leader
changes kept three copies at every step and converged. The committed test runs 40.

## Real processes

`scripts/measure-rebalance.sh`: 30 to 33 nodes with at least 20,000 replicas of 1 to 4 KiB each,
5,000 requests a second, no gateway cache. Other jobs were loading the machine, which explains the
spread of the latencies and makes their ratio weak evidence. The load ran for 12, 8 and 8 s.

| Run | Bytes copied | Fullest / mean | Move | GET p99 at rest | GET p99 moving | Failed requests | Objects below 3 copies |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 8.82% | 1.024 | 5 s | 20.5 ms | 9.9 ms | 0 | 0 in 5 audits |
| 2 | 8.98% | 1.020 | 8 s | 59.9 ms | 50.2 ms | 0 | 0 in 6 audits |
| 3 | 9.00% | 1.012 | 4 s | 12.1 ms | 12.3 ms | 0 | 0 in 7 audits |

One run with 1,000 data node processes (`GOMAXPROCS=2`) on the same machine, 65,536 partitions, 20,000
objects of 1 KiB, and 2,000 requests a second for 15 s from the start of the join:

| Event | Result |
|---|---|
| 909 empty nodes start | Settled 4.1 s after the last was launched |
| Idle, 909 nodes | Leader: 29% of a core and 166 MB. Data node: 0.2% of a core, 7 MB anonymous and 26 MB file-backed memory |
| 91 nodes join | Settled after 7.4 s; the fullest node has 1.002 times its vnode target |
| The leader is killed | Settled after 2.5 s, with no change to the map |
| One node is killed, repair delay 1 s | Repaired after about 10 s, of which 6 s is detection |
| Clients | No failed request and no wrong answer, but 4 of 15 seconds over the latency limits (GET p99 795 ms) |

The slow seconds were not attributed to a cause: the 91 process starts and the election both fall in
that window. The leader's idle CPU was not profiled; the controller's own share, from the benchmarks above, is under 1%.

## Joins in a series

Thirty nodes that joined 300 more than 2 s apart moved 9.5% of the data instead of 9.09%. That is no fault of the planner: if each
join settles before the next, the sum of 1/301 to 1/330 is 9.5%. It needs a cluster that copies a node's share within the gap, so the
only remedy is to wait. A longer fixed delay would slow every single join. A join that follows another within 15 s now waits for twice
the gap, up to 15 s. In the simulated fleet, 10 nodes that join 30 at gaps of 6 s copied 213 vnodes before and at most 198 after; the
minimum is 192. Gaps above 15 s are unchanged.

## A frozen source

The reconcile loop waits for every fetch of a step, and the transport needs about 6 s to notice a frozen peer. A shorter timeout
does not work, because a healthy source may wait 3 s for its budget. A ping alone does not either: behind a saturated link it can
be late for every source, and nothing would ever be copied. A source is now given up when neither a ping's answer nor any other
byte has arrived from it for 500 ms, at the earliest 700 ms into the fetch.
