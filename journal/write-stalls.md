# Telling a stalled disk from a busy one

This supersedes the rules for writes in [the choice of replicas](replica-choice.md).

## Problem

One rule did two jobs. A write was late after three times the latency of the fastest owner. Lateness started a hedge, and it was also the only way in which a gateway
learned to avoid a slow disk. So the slowest of three healthy disks drew hedges, and avoiding a slow disk cost a stream of surplus copies.

[An earlier measurement](flash-cache.md#why-the-rates-fall-short) put the cost of those hedges at a quarter of the rate. That was out of date: a trace of every call at 4b5abb5 showed that
1% of the PUTs were hedged at 1,200 and 1,400 requests/s with flash, and 6% on a machine that lacked CPU time. Hardly any of those hedges won.

## Design

- **Avoiding a disk needs no hedge.** The gateway predicts each node's next write latency from its recent ones and its pending writes. It avoids a node above three times the usual first
  acknowledgement and above 25 ms. A slow disk so gets as many concurrent writes as it can finish in that time, or else one probe at a time.
- **A hedge needs evidence of a stall.** The node has acknowledged nothing for twice the usual first acknowledgement, and at least 100 ms, and it reports a queue of that length. Without
  such a report, the silence must last twice as long as a usual whole write. In a large fleet a gateway hears from each disk only about once a second, so that rule decides there.
- A write is also late after three times the latency of a whole write, and at least 10 ms. That rule decides on SSDs.

## Options

Six emulated hard disks on a virtual machine with 8 cores, for 20 s, at 225 requests/s without flash and at 600 with 10%. One disk becomes ten times slower, or stalls for 2 s of every 4.
Each figure is the PUT p99 of one run in ms. Every GET p99 was below 50 ms. The code of the rows without a commit was not kept.

| Rule | Slow | Stalls | Slow, with flash | Stalls, with flash |
|---|--:|--:|--:|--:|
| Before (4b5abb5) | 205 | | 230 | 385 |
| The queue exceeds the time-weighted latency of a whole write of that size | 399 | 403 | 241 | 627 |
| It exceeds twice the plain average of the first acknowledgement, over all sizes | 212 | 178 | 147 | 232 |
| And the call has waited that long without any acknowledgement from its node | 214, 179, 266 | 196, 232, 228 | 159, 185, 188 | 216, 157, 200 |
| The silence counts for the node and not for each call, and half of that queue suffices (937dc59) | 245, 210, 175 | 186, 199, 197 | | 196, 377, 185 |
| The whole queue again, and no hedge into busy owners (0cbc220, chosen) | 156, 158, 164 | 159, 202, 174 | 131, 142, 155 | 143, 158, 155 |

The last row also has the shorter commits of 39de3fc, so its gain is not the rule's alone. The run with 377 ms lacked CPU time, as its tripled DELETE latency showed.

**A wrong guess** was that the second row would be enough. An average for each size class gets two samples a second at these rates, and its weighting by time makes it fall slowly.
The preload had raised it to 500 ms, and 20 s later a write was still late only after 1.5 s. The earlier design had the same fault. Writes have no cache hits, so they now use a plain average.

**Half of the queue** was too little once a node's report included its waiting writes. A surge then looked like a stall on several disks at once. In overloaded single runs with flash,
48 of 3,355 PUTs were hedged, 22 of 3,656 when a hedge needed idle owners, and 6 of 3,688 with the chosen rule.

On healthy disks below their limit, 937dc59 hedged none of 2,777 PUTs at 1,200 requests/s with flash, and none of 1,030 at 450 without. On the machine that lacked CPU time, at 1,000 requests/s,
a nearly equal build hedged none where 4b5abb5 hedged 142, and the PUT p99 was 324 instead of 524 ms, in one run each.

## The limit for a slow disk

The first limit was release 0.2.0's 40 ms. That release applied it to each write, and this design to a mean, so it used slow disks more. Uploads of 250 KB to twelve nodes on 8 cores,
in three runs that alternated with 0.2.0, whose figures are in parentheses:

| Limit | One hard disk, 8 clients: uploads/s | p99, ms | Six hard disks, 16 clients: uploads/s | p99, ms |
|---|--:|--:|--:|--:|
| 40 ms | 545 to 641 (638 to 686) | 50 to 53 (50 to 58) | 514 to 561 (502 to 578) | 91 to 105 (103 to 109) |
| 25 ms (f664c2d, chosen) | 856 to 1,164 (868 to 1,061) | 22 to 34 (46 to 48) | 899 to 1,158 (637 to 883) | 62 to 83 (78 to 91) |

A slow disk also ranks behind any number of busy ones. While they ranked equally, two slow disks beside four saturated ones took 133 writes in the model of `write_plan_test.go`, and now they take fewer than 50.

The price is that [moves](even-bytes.md) must bring the slow disks more of their share afterwards.

## Hedges on fast disks

A trace of the mixed run showed that 2.4% of the uploads were hedged, mostly after 20 to 50 ms and just before they would have completed. A late owner is still avoided from 10 ms on,
but the hedge now waits until 40 ms (0b71e61), which leaves 0.3 to 0.9%. With small objects and a killed node, 4b5abb5 hedged about 3% of the PUTs, and this build at most 0.2%.

That gives up a gain beside a frozen node. The figures are the PUT p99 of the worst second in ms, with small objects, in alternating runs:

| Build | Frozen node | Release 0.2.0 | Killed node | Release 0.2.0 |
|---|--:|--:|--:|--:|
| ffb3702, 70,000 requests/s on 32 cores | 22, 28, 26 | 84, 53, 52 | 30, 27, 44 | 29, 31, 42 |
| 0b71e61, 12,000 requests/s on 8 cores | 94, 50, 57 | 61, 67, 52 | 40, 46, 42 | 73, 40, 44 |

## A test that depended on its seed

`TestSaturatedDisksStayBusyEvenlyAndWithFewHedges` required 93% of 1,600 blobs, and its seeds gave as few as 1,476. The test was wrong. Its clock rounded every commit up, which took 3% from
the disks, and it counted the start with empty queues. Without those two errors, 200 seeds of each variant gave at least 1,559 blobs and no hedge at 937dc59. The test now requires 95%,
and fewer than 1% hedges instead of 5%.

## One faulty disk of six

One faulty disk of six [emulated hard disks](../docs/bench.md) leaves the clients within their limits. Each cell has the GET and the PUT p99 in three runs of 20 s on 8 cores.
They used `scripts/bench-hard-disks.sh` with `set_slowdown 10 3` or `stall_disk 2s 3` in `EVENT`.

| One disk | 225 requests/s without flash | 600 requests/s with 10% flash |
|---|--:|--:|
| Becomes ten times slower | 33 to 35 ms, and 150 to 163 ms | 34 to 39 ms, and 146 to 166 ms |
| Stalls for 2 s of every 4 | 36 to 37 ms, and 164 to 204 ms | 34 to 35 ms, and 162 to 210 ms |
