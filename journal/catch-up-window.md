# The log in flight to a member that catches up

## Problem

A member that returns needs old entries. The leader read up to 8 MiB of them from its disk while it held the lock of its Raft core, and queued them on its link,
where 8 MiB take 66 ms at 127 MB/s. Every commit waited behind them.

[A first test](lookup-shares.md#where-the-rest-goes) of a smaller window had found no gain. It ran on one machine, which has no link to fill.

## Measurement

Five members had the load and the tenth of the memory of [the table reads](table-reads.md). One follower was killed and restarted cold, and another was stopped for 20 s at the same time.
The variants alternated on the same machines. Each figure is the p99 of the worst second in the 40 s from the fault on, in ms. No request failed.

| Log in flight to one member | Lookups | Commits |
|---|--:|--:|
| 8 MiB, in messages of 1 MiB | 304; 91 | 618; 236 |
| 1 MiB, in messages of 256 KiB | 39; 55 | 80; 66 |

## Decision

The window is 1 MiB (a4c9e4e). It did not lower the ceiling: 107,000 commits/s passed through it. With a round trip of 20 ms it allows 50 MB/s, or about 190,000 commits/s by calculation.

The same runs showed that a gateway compared each member's latency with the majority's. With two of five members away, that is the latency of the slowest one, which therefore never
lost a share of its keys. In one run a leader whose host took 1.3 of its vCPUs kept a third of the lookups, and the lookup p99 was 700 ms. The reference is now the median of the serving members (692c2b4).
A unit test shows the effect. The slow host could not be reproduced for a comparison.

## A member that every commit needs

The small window protects commits, so it is useless when [nothing commits without that member](bugs/failover-waits-for-a-lagging-member.md). Three members shared five cores of a loaded machine.
One missed a log of delete markers, and the leader was killed as soon as it had returned. The figure is the time until a PUT succeeded.

| | 200 MB, one run | 150 MB, alternating |
|---|--:|--:|
| Before | 9.0 s | 6.6; 9.9; 6.5 s |
| Old entries are not decoded | 6.9 s | |
| Also messages of 8 MiB for that member | 3.4 s | 2.5; 2.6; 2.5 s |

We first took the decoding for the cause, since it was most of an append's 17 ms. Without it the follower still made only 30 appends a second, and both members were nearly idle: the window made the transfer stop and wait.
Raft's limit on the bytes in flight is fixed when a node is created, but one message may exceed it. A large window with a queue for each peer in the driver would also overlap the transfer with the sync, and was not built.
The rate is now 60 to 100 MB/s, which is near that of a link of 1 Gbit/s. No run had a real link.
