# A share of the lookups for each member

**Superseded in part:** [table reads](table-reads.md) removed most of the tail, and [the smaller window of log](catch-up-window.md) and
[backpressure](follower-backpressure.md) were added later.

## Problem

A gateway sent a member all of its keys or none. A cold or slow member was overloaded while it had them, and answered probes quickly while it did not, so it got them
back. In a trace of such a member, 118 requests waited for a reader on average, while other members had 2.5 idle cores. The leader stayed exempt as long as two followers
kept up, so [a cold follower beside a lagging one](index-beyond-memory.md) left all lookups to two members.

## Measurements

Five members on virtual machines with 8 AMD EPYC vCPUs held 100 million objects, with `--memory 1200MiB` in a cgroup of 1.45 GB. Two generators sent 120,000 lookups/s and
16,000 commits/s. The hosts differed in speed by a factor of up to three, and that changed within minutes. Only the generators' code varied, and they alternated.
Each figure is the p99 in ms of the worse generator. No request failed.

| Steady load | Lookups | Commits |
|---|--:|--:|
| All keys or none | 45; 41; 67; 40; 33 | 47; 38; 86; 58; 61 |
| Shares. The leader fills the followers' sum up to 4 | 29; 29; 24; 31 | 105; 84; 90; 108 |
| Up to 3 | 26; 22 | 76; 79 |
| Up to 2 | 26; 26 | 47; 70 |

In the next runs one follower was killed and restarted cold, and another was stopped for 20 s at the same time. Each cell is the p99 of the worst second.

| Two followers fail | Lookups | Commits |
|---|--:|--:|
| All keys or none | 2,070; 3,423; 1,855 | 204; 352; 237 |
| Shares, up to 3 | 244; 5,314; 872 | 324; 262; 359 |

Shares do not reliably help there. Three members with 8 vCPUs are near their limit at this rate, so the speed of their hosts decides the result. With the fastest machine as
the leader, one more run had a worst second of 142 ms for lookups and 50 ms for commits.

The wrong guess was that the leader, with the most idle time, should take whatever the followers shed. Its apply loop is serial and takes 20 µs of CPU for each commit. Beside
lookups on a slow host it was busy for 80 to 95% of the time, and commits queued.

## Where the rest goes

A follower used 4.6 vCPUs: 49% in point reads (22% in `pread`, 9% in opening an iterator for each level), 12% in compactions, 7% in Apply and 3.5% in garbage collection. Marking took 38 to 105 ms
about once a second. These approaches did not remove the tail:

| Approach | Result | Kept |
|---|---|---|
| `GOMAXPROCS` of 8 instead of 16 | The cold group fell a second behind | No |
| A build with cgo, whose blocks are not garbage | 24 and 36 ms, against 25 and 39 without. One run each | Releases stay without cgo |
| 1 MiB of log in flight for a lagging member instead of 8 (f431c11, reverted by b9c828a) | Worst second of commits on one busy machine: 26; 27; 21 ms against 20; 147; 66. The seconds before the event varied more than that | No |

The later runs, which give the manual's figures for the steady state and for snapshots, still had the limit of 1 MiB.

A run at half the rate is void. The commit benchmark before it had filled the disks to their reserve, so every commit was refused. That benchmark had also left four followers millions of
commits behind, because nothing slows a leader for its followers' apply loops. After the restart of the whole group, the lookup p99 stayed above 300 ms for 90 s.

## Decision

Shares stay (cc49ae2), because they lower the steady lookup p99 by about 40%. The leader fills up to 3, the least sum at which a group of three uses all its members. That raised the median commit p99 from 58 to 77 ms
while the leader had a slow host.
