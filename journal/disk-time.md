# Where the hard disks' time goes

## Problem

Six emulated hard disks met the latency limits in 2 of 4 runs of `SCENARIO=ssd scripts/bench-hard-disks.sh`, in 1 of 4 with a repair, and never without an SSD at 450 requests/s.
The limits are a p99 of 50 ms for GET and 250 ms for PUT. "Before" is b83c512c, and "after" has all changes of this entry.

## A disk's time

The cells are percent of the time, from the emulator's traces. The runs with SSDs had 16 cores of an idle virtual machine, and those without had 4 cores of a busy one.
The node's own queue divides the small writes and the flushes by purpose.

| Purpose | Work | `no-ssd`, limit | Before | After | `ssd`, limit | Before | After |
|---|---|--:|--:|--:|--:|--:|--:|
| Reads of photos | Seeks | 39 | 39.7 | 39.3 | 15 | 19.0 | 17.1 |
| | Transfer | 7 | 7.2 | 6.7 | 10 | 10.9 | 10.9 |
| Writes of photos | Transfer | 11 | 11.2 | 11.3 | 42 | 41.3 | 42.5 |
| | Seeks | 3.4 | 4.7 | 4.7 | 2 | 7.3 | 7.7 |
| | Flush | 2 | 2.1 | 2.1 | 1 | 1.3 | 1.3 |
| The file system's journal | Seek and flush | 5.4 | 5.9 | 5.9 | 3 | 3.9 | 3.7 |
| The recovery log | Seek and flush | 5.4 | 9.1 | 5.8 | 0 | 0 | 0 |
| Erasure, and the progress file | Seeks and flushes | 1 | 0.8 | 1.0 | 1 | 1.8 | 1.8 |
| The scrub | Not due within a run | 0 | 0 | 0 | 0 | 0 | 0 |
| **Busy** | | **74** | **80.7** | **76.8** | **74** | **85.4** | **85.0** |
| Idle | | | 19.3 | 23.2 | | 14.6 | 15.0 |

About 8 points of the idle time are no reserve: the kernel takes 0.3 to 0.6 ms to pass each request to the emulator.

The limit without an SSD has one seek for each read that misses the page cache, three replicas, and one commit and one frame on three disks for each slot of 100 ms.
The limit with SSDs has a cache that knows every read's probability, and one seek, flush and journal write for each 23 MB, which is 55% of the log.
The run before had 2% fewer uploaded bytes than the mean, and the run after 1% more.

## A request's time

The cells are ms, as means of the middle fifth and of the slowest 1%. A build with a log line for each request and disk operation supplied them, on 4 cores.
Four cores cannot run six disks at 1,700 requests/s, so the rows with SSDs have three disks at 850. Each of those misses its cache a tenth more often.

| PUT | Slot | Fastest disk | Then the slowest | Commit and frame | Rest | Total | Least |
|---|--:|--:|--:|--:|--:|--:|--:|
| `no-ssd`, before: typical | 60 | 41 | 18 | 38 | 3 | 160 | 40 |
| The slowest 1% | 48 | 93 | 72 | 75 | 4 | 292 | |
| After: typical | 56 | 25 | 15 | 32 | 3 | 131 | 40 |
| The slowest 1% | 89 | 48 | 47 | 45 | 7 | 236 | |
| `ssd`, before: typical | | 19 | 95 | 11 | 5 | 130 | 5 |
| The slowest 1% | | 268 | 267 | 10 | 9 | 554 | |
| After: typical | | 5 | 3 | 6 | 6 | 20 | 5 |
| The slowest 1% | | 15 | 154 | 17 | 7 | 193 | |

| GET | Lookup | Data node | Total | Mean size | Least |
|---|--:|--:|--:|--:|--:|
| `no-ssd`, typical, before and after | 0.4; 0.4 | 11.7; 10.4 | 12.1; 11.0 | 110 KB | 7.4 |
| The slowest 1% | 0.5; 0.6 | 54.5; 48.5 | 55.4; 49.7 | 1.7 MB | 18 |
| `ssd`, typical | 0.5; 0.7 | 0.9; 1.2 | 1.6; 2.0 | 87 KB | 0.2 |
| The slowest 1% | 1.1; 1.6 | 64.3; 56.7 | 66.1; 59.5 | 1.6; 2.0 MB | 18; 20 |

"Least" is the service time on idle disks. For a PUT without an SSD that is a seek, the transfer, an fsync of 15 ms, a Raft commit and a frame of 11 ms.
Computing and sending are within "Rest" and "Lookup", so the requests wait for disks nearly all of the time.

Why the slowest were slowest:

- **PUTs without an SSD.** A tenth of the writes had left their slot, and they were 48% of the slowest. Most had left because one owner was 32 MiB above its weight, which sent every write
  of that group elsewhere for up to 20 s. Deletes and the leader's own entries also took 7 of the 17 frames a second, and an upload's frame waited behind them.
- **PUTs with SSDs** waited for space in the log of one replica.
- **GETs** were originals behind a write on all replicas. Without an SSD, the newest photos had all three replicas on the disks of one slot.

## Without an SSD

"Model" is a discrete-event program of the disks, the redirects and the frames, over 3,000 s. It gave 46 and 269 ms where the emulator had 47 and 283. Its code was not kept.
It has no weights, so it cannot show the first row. Each other row is the model with all changes but that one. With all of them it has 43.1 and 233, and seeds differ by 2 ms.

| Change | GET and PUT p99 without it, ms |
|---|--:|
| A write that avoids one owner keeps its slot and the other two owners. Small writes ignore a moderate surplus. A slot takes 16 MiB instead of 8 | 47, 283 on the emulator, against 43, 222 |
| Deletes wait up to 125 ms for the next upload's frame | 45.0, 249 |
| No later read overtakes a frame or the commit of a slot | 41.8, 243 |
| The groups change after 2 slots instead of 32 | 46.5, 241 |
| A large write starts so that it ends with its slot | 44.0, 237, and a median that is 9 ms higher |
| A frame tries four limits on the queue time instead of two | 43.3, 236 |
| A commit leaves the next slot's writes | 43.1, 234, and a median that is 2 ms higher |
| Four or five nodes have slots, with overlapping groups | 44.5, 259 on five disks at 315 requests/s, against 41.1, 213 |

**A wrong guess.** All rows but the first left the emulator's PUT p99 at 283 ms, although the model promised 235. The writes outside the slots had hidden their gain.
The first row's figure also includes one change to the second: the data nodes' heartbeats no longer hasten a frame.

**The price.** On busy disks that take uploads, the median of a DELETE rose from 39 to 69 ms and its p99 from 99 to 147. A listing that depends on it waits as long.

| Tried in the model, and not built | Result |
|---|---|
| A large write joins a later slot, by its size or by the slot's backlog | 230 to 257 ms, against 233 |
| The writes beyond a full slot go to the other group | 4 to 35 ms worse |
| Pieces of 3 MB, so that frames pass sooner | 22 ms worse |
| Commits overtake earlier reads too | PUT p99 204 ms, and GET p99 58 |
| A frame waits 3 or 5 ms for further commits instead of 10 | No gain, and up to 2.5 points more work |
| New small blobs stay in the page cache | 21 ms better. That would measure the benchmark's eviction, since a gateway's cache already has them |

## With SSDs

| Change | Its own gain |
|---|---|
| The map names a node's flash cache also without a zone | [The rule against hedging a miss](full-upload-log.md#options) had never applied in a cluster without zones. Hedges fell from 360 to 36 in 4,300 misses |
| A miss is not hedged while its node keeps answering | Not measured alone. It had no effect before the first row |
| The cache may evict a size class's last region | The two largest classes held 11 of 83 MB with one blob each. In a replay, reads fell from 27.5 to 26.1 points |
| Uploads use the space that the tail file leaves | 42 instead of 36 MiB, and by calculation over 200 MiB more in a burst. In the model, 47 MB instead of 38 took the PUT p99 from 101 to 44 ms |
| The next operation starts just before a long one ends | The median gap between a write and a read fell from 1.0 to 0.3 ms, or 0.6 points. The gap before a write did not change |
| A logged photo is aligned before its commit takes it | The disk was idle for 1.6 to 2.2 ms before each piece that followed another or an fsync, or 0.8 points. Not measured alone |

The disks read two points less. The traces above are equally busy because the later run had more uploads, and shorter pieces, since its log was rarely full.
The uploads may exceed `--log-size` for a moment, if the tail file grows by over a quarter before they free a file.

| Tried, and not built | Result |
|---|---|
| A blob enters the cache when it leaves the log | 0.3 points in the replay, beside the third row |
| The cache's statistics decay five times more slowly, or no blob is written again | Within 0.3 points |
| Each disk writes in long phases, and sends its reads away | The model saves up to 2 points of seeks, and the PUT p99 rises to 131 to 205 ms, because the log fills between the phases |
| Gateways compare four partitions by their logs' sizes | The model has 54 ms against 101, but only 47 against 60 with the larger log. It needs a new report in every acknowledgement |

## A repair beside busy clients

A repair took all idle time, and the writes of its copies came on top of its guaranteed tenth. Without an SSD it took about 18 points, and the five disks were 87% busy.
Above a clients' share of 68%, a hard disk now gives repair and routine work only their guaranteed shares, and the copies count for up to half of those.
A partition that has lost two copies is exempt.

| `no-ssd+repair`, one run each on 4 cores | GET p99 | PUT p99 | Repair, MB/s a node |
|---|--:|--:|--:|
| With the slots of five nodes | 56 | 289 | 8.2 |
| Also with that rule | 45 | 245 | 4.4 |

So a repair under such a load takes twice as long without an SSD. With SSDs it copied 548 and 620 MB in a run, against 624.

## All changes together

[Performance](../docs/performance.md#the-main-job-on-hard-disks) has every final run. One run of b83c512c in the same series had a GET and PUT p99 of 47 and 264 ms in `ssd`, against 41 to 42 and 59 to 64.
In `ssd+repair` it had 48 and 424 ms, against 44 to 47 and 50 to 55. The host withheld 3% of the CPU time in that run, and almost none in the others.

**The final runs without an SSD are worse than the single runs above.** `no-ssd` had a PUT p99 of 243, 255 and 257 ms instead of 222, and `no-ssd+repair` 250, 272 and 338 instead of 245.
The last of those also had a GET p99 of 131 ms. The cause was not found. The final runs shared a machine with two or three other clusters and had their Raft logs on one virtual disk,
where the single runs had them in memory. The run with 222 ms also preceded the earlier start of the next operation, whose effect without an SSD was not measured alone.

These checks ran on 4 cores of a busy machine. Each cell has the GET and PUT p99 in ms.

| Check | Before | After |
|---|---|---|
| `scripts/bench-repair.sh loss --rate 225` | 48, 285 at 13 MB/s; 42, 260 at 15 MB/s | 44, 213 and 42, 217, both at 17 MB/s. The preload of one more run got 503 while the machine was overloaded |
| One disk stalls for 2 s, four times, at 300 requests/s | 38, 283 | 42, 210 |
| One disk is ten times slower, at 300 requests/s | 37, 232; 39, 293 | 41, 252; 39, 264 |

## What stands in the way

- **`no-ssd+burst` is beyond the disks.** In the burst, the transfer of the replicas takes 39 points and the reads 33. One commit and one frame for each slot add 16, and the emulator 7, which makes 95.
  Fewer commits would exceed the PUT limit by their wait alone. The model meets both limits with twice the uploads, and misses the PUT limit with three times, at 274 ms.
- **`no-ssd` is within three points of its limit,** and the wait for its slot is the largest part of a PUT. So the PUT limit has no margin. The model misses both limits at 500 requests/s.
- **`no-ssd+repair`** has five disks that are 80% busy with the repair at its guaranteed share, and half of the blobs have only two replicas to read from.
- **`ssd` is 11 points above its limit.** Six are seeks between pieces and reads, which longer pieces trade for the GET limit. Three are misses that an ideal cache would not have.
