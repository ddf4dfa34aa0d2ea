# Placement planner

Its verdict on equal vnode counts now applies only to clusters with few blobs. [Even bytes](even-bytes.md) supersedes it for the others.

## Problem

Thirty of 300 nodes change each month, and the fullest node sets the usable capacity of the fleet.
A plan must keep every node near its share, move little more than the share that changes hands, and
respect racks and hosts. All figures below come from `go test -v -bench . ./internal/meta/planner` on a
shared 32-core AMD EPYC machine, with N=3 and 65,536 partitions unless stated.

## Equal partitions against random tokens

Fullest node divided by the mean, equal weights, after growing by a tenth:

| Ring | 330 nodes | 1,000 nodes |
|---|--:|--:|
| 16 random tokens a node | 1.466 | 1.526 |
| 256 random tokens | 1.100 | 1.105 |
| 1,024 random tokens | 1.053 | 1.062 |
| planned equal partitions | 1.0004 | 1.0020 |

Tokens need no planner, but even 1,024 of them waste 5% of every disk, and they cannot hold a
failure-domain rule and a target at the same time. Planned partitions were chosen.

## The algorithm

Targets are real numbers, from water-filling down the rack, host and node tree. A node is balanced
anywhere between its target rounded down and rounded up. Rounding the targets first was rejected on
paper: which nodes round up changes with every membership change, and each change costs a move.

The plan is a whole layout, computed once for each membership and executed in steps. That gives
`--dry-run` and the remaining work in `status` exactly, and nothing has to be stored: a new leader
plans again from the current owners.

| Variant | Result |
|---|---|
| Direct moves only, from nodes above target to nodes below | 23 of 150 random clusters (3 to 1,000 nodes, random weights, hosts and racks) fail the balance check: the domains forbid every direct move |
| With chains through intermediate nodes (chosen) | All 150 are balanced after one plan, and a second plan moves nothing |
| Receiver is always the emptiest allowed node | 1,000 nodes: 792 ms to create, 202 ms for a join |
| Receiver is drawn in proportion to its deficit (chosen) | 35 ms and 19 ms. The slowest case measured, creation with 3 racks, takes 53 ms |

A wrong guess: always taking the emptiest node was expected to group nodes into fixed triples and
so to narrow repair. After 27 single joins it passed the test for evenly shared peers as well. The
random draw stays for its speed.

## Movement

- 300 to 330 in one plan moves 9.079% of the vnodes with 1, 3 and 10 racks (the share is 9.091%).
- The same 30 joins, each completed before the next, move 9.510%. The controller therefore waits
  2 s for the membership to be stable, and a new plan reassigns uncopied vnodes first.
- Twelve months of 15 joins and 15 retirements, with growing weights and 16,384 partitions: every
  month moved exactly the sum of the nodes' gains, and ended with every node within one vnode.
