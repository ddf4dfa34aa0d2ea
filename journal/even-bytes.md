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

`test/churn` with the fleet of `docs/sizing.md` and [the command below](#five-simulated-years), one seed.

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

## Five simulated years

A simulation runs the real controller, planner and choice of partition against model disks that copy 30 MB/s. Each month 16 hosts join and the 14 oldest retire.
New disks grow by 4 TB each year, the photos grow by 18%, and 1.5% of the disks fail. A rack is out every two months, alternately for 5 minutes and for 4 hours.
Gateways avoid a disk of the oldest generation in 15% of their draws, and half of the first year's uploads are deleted at once. The table covers `-seed` 1 to 5, each of which takes about 50 minutes on one core:

```sh
go test ./test/churn -v -timeout 2h -years 5 -hosts 310 -partitions 65536 -failure-rate 0.015
```

| Result | Figure |
|---|--:|
| The emptiest and the fullest disk, against their shares, whenever the status was `settled` | 0.982 and 1.018 |
| The fullest disk at any time. A join lowers all shares at once, and the copying takes days | 1.084 |
| Bytes copied, against the minimum that the joins, retirements and failed disks require | 112 PB, or 1.032 to 1.035 times |
| Recent photos on a new disk, against older disks of its size | At most 1.10 times |
| Time in which some vnode lacked its third copy after 78 to 91 disk failures | 122 to 145 hours, and 70 to 72 minutes for the mean vnode |
| The same during and after 30 rack outages | 130 to 157 hours |
| Time in which some vnode had only one copy | None |

## The spread on real processes

`CASE=NAME scripts/measure-spread.sh` sends 12,000 uploads from 64 clients to twelve nodes, and compares the disks' own bytes with their shares. The first two rows
are from three runs on the 32-core machine, the next five from two runs on 8 cores, and the last from one. No upload failed, and nothing was copied in the 10 s after `settled`.

| `CASE` | What happens | Before the correction | When `settled` | Bytes copied |
|---|---|--:|--:|--:|
| `mixed_disks` | Six nodes have emulated hard disks, and six store in memory. Each upload has 500 KB | 0.02 to 2.16 | 0.989 to 1.011 | 48 to 49%, in 34 to 40 s |
| `mass_deletes` | Three quarters of the objects are deleted (`--sizes 10KB:3,400KB:1`) | 0.89 to 1.14 | 0.994 to 1.007 | 5 to 12% |
| `slow_node` | One disk is three times slower than a hard disk for half of the uploads (`--sizes 10KB-400KB` from here on) | 0.48 to 1.19 | 0.994 to 1.006 | 4% |
| `slow_rack` | One rack of four is that slow | 0.39 to 1.31 | 0.991 to 1.014 | 14% |
| `absent_node` | One node is down for half of the uploads | 0.49 to 1.16 | 0.992 to 1.005 | 4% |
| `absent_rack` | One rack of four is down | 0.46 to 1.28 | 0.990 to 1.008 | 12% |
| `weights` | The weights are from 1 to 5 | 0.94 to 1.03 | 0.987 to 1.009 | 0.3% |
| `growth` | 30 nodes join 300 after such a rack outage (`DATA_NODES=300 UPLOADS=200000`, `--sizes 1KB-8KB`) | 0 to 1.11 | 0.993 to 1.006 | 9.0% for the join |

The slow disks do not decide the PUT latency. In three alternating runs of `mixed_disks` on a quiet machine, the p99 was 50 to 66 ms at 2,200 to 2,900 uploads/s.
Release 0.2.0 had 101 to 128 ms at 1,300 to 2,600 uploads/s. The slow disks must still store their share in the end, so they bound the rate that a fleet can sustain.

In `new_disk`, a seventh hard disk joins while most reads go to the newest photos. Once it had its share, it was 0.93 to 1.03 times as busy as the others.
During the copy, which takes its idle time, it was 1.22 to 1.35 times as busy, and the clients stayed within their limits.

In `unequal_racks`, racks of 6, 3, 2 and 1 disks of 1 GiB report 9 GiB as usable, and took uploads for 96% of that in each of 30 runs. The cluster settled in 29 of them.
In the other, the disks of the smaller racks had become full, and it had not settled after 100 s.

## The thresholds

Gateways avoid slow nodes, so the nodes' bytes drift from their shares. Gateways correct that by offering a node up to 10% more or fewer new blobs.
Beyond a difference of 1.8%, the leader also moves vnodes, unless a node is `down`.

When the status says `settled`, every node is within 2% of its share. A node with fewer than about 30 vnodes may stay further away, and a cluster with fewer than 500 blobs
for each node evens the vnode counts instead. If a full node keeps the cluster from settling, lower its weight.
