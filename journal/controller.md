# Controller and placement map

## Problem

The leader must detect failures among 1,000 nodes, keep writes possible while any N are live, and
turn a plan into bounded moves, without ever being able to lose data by a wrong decision. Timings
come from `go test -bench . ./internal/controller` (1,000 nodes, 65,536 partitions) on a shared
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
