# Even bytes

## Problem

The [planner](placement-planner.md) equalized vnodes, while gateways avoided slow and absent nodes. After 12,000 uploads of 250 KB to six emulated hard disks
and six memory-backed ones, the nodes held 0.15 to 1.89 times their share. The status said `settled`, and nothing moved.

## Design

The leader copies the index's count and bytes of each partition once a second. The disks' own usage includes garbage and does not fall after a move, so a
planner that followed it would move the same surplus again.

**Steering.** Each node is offered its share of the new blobs, up to 10% more or less in proportion to its deviation. The bound keeps two equal disks within 1.22 times
each other's load. The weights travel in the reply to the gateway's heartbeat. Storing them in the map was rejected on paper: each update would be a log entry and a new epoch on every node.

Moves that correct bytes make the vnode counts unequal: a node that missed half of the uploads gets over a third more vnodes. With a uniform draw it would overshoot, and the
vnodes would move back. The weights are therefore fitted to the intended rates, within a factor of two. Keeping both counts and bytes even by swaps was rejected on paper:
exchanging a partition for one of half its size copies three times what it corrects.

**Moves.** A node beyond 1.8% is brought within 0.5%. The hysteresis is a property of the plan, not state of the controller, so a new leader moves nothing. Vnodes are
drawn regardless of size, which gives a new disk the usual mix of blobs.

## Real processes

`scripts/measure-spread.sh`, 12 nodes, on machines of 8 cores. The bytes are the disks' own, after collection.

| Run | Release 0.2.0 | Now | Copied |
|---|--:|--:|--:|
| 500 KB, three runs | 0.84 to 1.19 | 0.984 to 1.010 | 6.6 to 9.8% |
| 250 KB, 8,000 uploads, three runs | 0.53 to 1.50 | 0.990 to 1.011 | 10.6 to 13.6% |
| One hard disk, five times slower still, three runs | 0.01 to 1.16 | 0.996 to 1.002 | 8.1 to 8.3% |
| Weights from 1 to 5, one run | 0.34 to 2.65 | 0.987 to 1.005 | 10.6% |
| One rack of four killed for 5 s, one run | 0.22 to 2.24 | 0.994 to 1.005 | 18.1% |
| No hard disk, three runs | | 0.986 to 1.010 | 0 to 0.3% |

The main job with small objects and 65,536 partitions is unchanged: medians of 101,000 and 101,100 requests/s in four alternating runs, which ranged from 81,000 to 112,000.
In the planner's test, growing from 300 to 330 nodes copies 9.05 to 9.09% of the bytes, also with log-normal partition sizes of sigma 1. Such a plan takes about 80 ms.

**PUT latency.** Those machines were bound by CPU, so the latency comes from a busy machine of 32 cores, with 250 KB. Moves during the uploads hurt it, presumably because they leave
fewer partitions without a slow owner: the p99 was 105, 147 and 125 ms, against 88, 99 and 94 ms with background work paused. Moves now wait up to 30 s while the gap widens.
[Later measurements](#with-default-flags) supersede the following ones. In three further pairs, release 0.2.0 had a p99 of 136, 143 and 115 ms at 1,640 to 2,450 uploads/s, and this design 104, 123 and 153 ms at 1,470 to 2,120/s. The noise exceeds the difference.
A lasting load above what the slow disks can take has no such remedy, since even bytes mean that they must store their share.

## Simulation

`test/churn` with the fleet and the command of `docs/sizing.md`, one seed.

| Variant | Spread while settled | Copied against the minimum | Load of a new disk |
|---|--:|--:|--:|
| Steering and moves, five years | 0.982 to 1.018 | 1.033 | 1.10 |
| Moves alone, five years | 0.983 to 1.018 | 1.033 | 1.09 |
| Even vnodes, as before, two years | 0.975 to 1.019 | 1.150 | 1.08 |

A wrong guess: steering was expected to save copies there, and saves none. That fleet replaces itself in two years, and each join or retirement corrects the drift on its way.
For the same reason even vnodes drift only to 2.5%.

Steering pays in a fleet that fills without such churn. In a variant with 90 disks, three years, no joins or faults, and a third of the disks avoided in 10% of the draws,
moves alone copied 9.4 to 10.1 TB over three seeds, and the spread was 0.982 to 1.013. With steering nothing was copied, and it was 0.988 to 1.007. That variant's code was not kept.

Four further seeds of the first row gave a spread of 0.982 to 1.017 while settled, 1.032 to 1.035 times the minimum, and a load of at most 1.10.

## With default flags

The runs above used a grace period of 10 s, and waited for the collection. That hid a fault: a former owner kept the blobs above the floor, so with the default of 15 minutes
its disk still held all that had been moved away when the status said `settled`. Making `settled` wait was rejected on paper, because every join would then take 15 minutes.
The floor only shows that a blob can no longer be committed, and a view that lists the blob shows the same. A former owner now deletes such blobs at once (371d49b).

The next error was the surplus copies of hedges, which stay for the grace period and land on the fast disks. They left the mixed run at 0.983 to 1.018. With
[no hedge in the first 40 ms](write-stalls.md#hedges-on-fast-disks), it ends at 0.989 to 1.011. In a cluster that is seconds old they can still add to a drift that is just below 1.8%:
before that change, two runs were settled at 0.978 and 0.979 by the disks' own bytes.

Three alternating runs on a quiet machine with 32 cores, with [the new choice of partitions](write-stalls.md):

| Uploads | Release 0.2.0, a second | p50; p99, ms | ffb3702, a second | p50; p99, ms |
|---|--:|--:|--:|--:|
| 250 KB | 1,354; 3,002; 3,249 | 11 to 26; 88 to 145 | 3,078; 4,200; 3,653 | 14 to 19; 42 to 57 |
| 500 KB | 1,261; 2,591; 2,383 | 16 to 37; 101 to 128 | 2,232; 2,911; 2,221 | 21 to 27; 50 to 66 |

The hard disks now get 3% of their share during that burst, so 48% of the bytes move afterwards. In three further bursts, each after the correction of the one before, the p99 stayed
between 77 and 103 ms on a busy machine. A single slow disk among twelve had 1.5 times its vnodes after three corrections.

Growing from 300 to 330 real processes after a rack outage copied 9.06% in each of three runs.

The choice by queue time (1fa6def) works against the steering. With three of six disks 1.5 times slower, at 280 requests/s for 120 s, moves copied 2.0% of the bytes with it and 0.8% without, in one run each.

Unequal racks of 1 GiB disks that were filled to 96% within seconds took every upload, but often did not settle. The drift and the surplus copies had filled a disk, which blocks its moves.

## The threshold

With a threshold of 200 blobs for each node, a small cluster under load left and entered `settled` every few seconds, because chance alone exceeded 1.8%. It is now 500.
