# A full upload log

## Problem

`SCENARIO=ssd` at 1,700 requests/s met the limits with a log of 96 MiB, and collapsed with 48 MiB, to a GET p99 of 91 ms and a PUT p99 of over 2 s. A write that found the log full
went to the hard disk. There it needed a commit of its own and overtook the reads, and its gateway hedged it, which gave the disks further copies to write. A full log thus slowed the disks that had filled it.

## What 2% means

The scenario counts the cache and both logs against 2% of the replicas' bytes in the middle of the run, which is 127 MiB for each disk. A log's size follows the rate, so it takes 38% of that,
and 0.3% beside a real disk. Counting only the cache would be nearer to a real host, but would make the goal easier. The strict count stays.

## The roofline

The emulator keeps a disk at most 92% busy. These are shares of a disk's time, from traces of the shipped version. "Least" has an ideal cache of the same size, and no seeks between writes.

| Work | `ssd`, least | `ssd` | `ssd+repair`, on five disks | `ssd-cold+repair`, on five disks |
|---|--:|--:|--:|--:|
| The transfer of the replicas, and of the repair | 42 | 42 | 38 | 29 |
| Seeks to the pieces | 0 | 7 | 8 | 7 |
| Reads | 25 | 30 | 35 | 40 |
| Flushes and the file system's journal | 3 | 6 | 5 | 5 |
| Small writes | 1 | 1 | 1 | 1 |
| Sum | 71 | 86 | 87 | 82 |

A replay of the cache's policy at this scale gives 27 points for the reads. Refusing blobs above 1/16 or 1/32 of the cache gave 27 and 28, so it was not built.

A burst brings 2.27 GB to each disk in 10 s. The disks write 91 to 100 MB/s beside the reads, and the scenario's log has 1.35 GB for uploads, because the recovery log reserves 256 MiB.
That is just enough or just too little, as the runs show. Without an SSD, the burst's transfer takes 38%, the reads 36%, and commits and frames over 20%, so it is beyond the disks.

## Options

"Model" is a discrete-event program of six disks with ideal redirects and no hedges, over 200 s. Its code was not kept. The cells have the GET and PUT p99 in ms.

| Option | Model, 1,700/s | Model, 1,800/s | Verdict |
|---|--:|--:|---|
| A full log is bypassed | 43, 169 | 62, 1,489 | Before |
| **Writes wait for space** | 43, 117 | 45, 370 | Kept |
| Also pieces of 48 ms instead of 32 | 46, 129 | 48, 326 | Kept only while the log is full, with 56 ms |
| Also pieces that a read can interrupt every 8 ms, before its deadline | 44, 209 | 46, 1,103 | Not built |
| Also large reads first, or small ones | 44 or 45, 124 | 46 or 47, about 400 | Not built |
| **Also pieces that end before 40 ms, half the backlog's weight in the queue time, and an fsync at half of the log** | 38, 165 | 40, 463 | Kept |

**A wrong guess.** Waiting alone made the emulated cluster no better. A waiting node answers in bursts, after each fsync. Gateways took the silence for a hung node, and hedged without a budget.
A node now says in its acknowledgements that its log is nearly full. Its writes are then late only after a second, unless its disk reports a stall.

These are single runs of 30 s on 14 or 16 cores. The hedges include those of the preload.

| Version | Requests/s | GET p99, ms | PUT p99, ms | Write hedges |
|---|--:|--:|--:|--:|
| Before | 1,700 | 51 | 95 | 181 |
| Waiting alone, and three variants of it | 1,700 | 55; 58; 56; 55 | 995; 2,425; 87; 387 | 450; 1,029; 246; 355 |
| The shorter pieces with the bypass | 1,700 | 94 | 2,146 | 2,067 |
| The shorter pieces with waiting and the report | 1,700 | 45 | 549 | 6 |
| The same, with an fsync at 55% of the log instead of 45% | 1,700 | 44 | 245 | 2 |
| The shorter pieces with the bypass | 1,850 | 103 | 2,146 | 2,223 |
| The shorter pieces with waiting and the report | 1,850 | 47 | 2,277 | 8 |

The first row shows that the bypass did not always collapse. These runs touched the machine's memory first, which the earlier ones may have lacked. At 1,850 requests/s the disks are saturated
in any case, so uploads are refused, but the reads now keep their limit.

Four further changes were measured only together. With them `ssd+repair` went from a PUT p99 of 467 and 1,081 ms to 160 and 408, and `ssd+burst` from 1,319 ms to 147, 232 and 1,425.

- Background work no longer starts in the gap between two pieces of a filling log, and its writes share the log's fsync.
- A miss of the flash is not hedged while its disk reports a short queue. A tenth of the misses were. The reads' share of the time fell by about one point.
- A nearly full log syncs after 160 ms of transfer, and its files have at most 16 MiB instead of 64. Both leave more of a large log to a burst.
- A full log uses the longer pieces.

Keeping a small miss at its preferred reader, so that a cold cache warms up sooner, showed no gain in `ssd+repair`, and was not kept.

## Costs, and what remains

- A full log no longer adds the data disk's bandwidth to its own. The preload, whose disks have no delay, takes about 20 s longer than on release 0.4.0. That matters only for a data disk as fast as the SSD.
- The loss of a disk empties a sixth of the caches at once. A log of 36 MiB cannot absorb the misses of the next seconds, so `ssd+repair` is marginal.
- The margin at 1,700 requests/s is six points. When the host withheld 14 and 21% of the CPU time, the emulator delivered only 85%, and the limits were missed.
- Thumbnails that are stored on flash alone would save nothing here. The cache already holds all of them, and they are 0.5% of the written bytes.
- A commit without a write to the file system's journal would save about 4 points. It needs written space to reuse, which [a growing store lacks](write-slots.md#options).
- Erasing an old photo still costs about five seeks, by calculation. One log of deletions for each disk needs a new stored format, and was not built.

[Performance](../docs/performance.md#the-main-job-on-hard-disks) has the final runs.

## Further cases and limits

- While the log is full, uploads wait for the hard disk, which writes about 90 MB/s beside reads. The default `--log-size` of 1 GiB lasts for a few seconds of a faster burst.
  To absorb a longer one, give it the burst's excess bytes and about 350 MiB more. `photostore_upload_log_backlog_bytes` shows what the hard disk still lacks.
