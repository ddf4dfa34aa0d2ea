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
