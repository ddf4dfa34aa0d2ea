# Hard disks on other feeds, and beyond their capacity

## Problem

Six emulated hard disks with 2% SSD hold 1,700 requests/s of the feed that the project was tuned to. An independent feed held 1,200.
Beyond the capacity, the GET p99 was 1.6 to 2.9 s. The limits are a p99 of 50 ms for GET and 250 ms for PUT.

**Five changes shortened those latencies, and all were removed,** because [they refused clients that the store can serve](bugs/closed-loop-refusals.md). The figures "before" hold for the present code.

Unless stated, the runs had 16 cores of a virtual machine with 32, beside a second cluster, and lasted 20 s after a warmup of 10 s. "Before" is the commit that added the feeds.

## Where the time goes

Three feeds were chosen before any measurement: `FEED=... SCENARIO=ssd scripts/bench-hard-disks.sh`. Their rates vary by 15 to 25% from second to second.
The cells are percent of a disk's time, from one run before the changes. A second run, whose changes act only in an overload, supplies the last row.

| | `small-reads` | `large-reads` | `old-photos` |
|---|--:|--:|--:|
| Offered, requests/s | 1,700 | 1,100 | 1,300 |
| GETs from flash | 92% | 79% | 82% |
| Reads | 19.7 | 39.8 | 39.3 |
| Transfer of the replicas | 46.2 | 28.7 | 31.8 |
| Seeks to those writes | 7.4 | 6.2 | 7.0 |
| Flushes and the file system's journal | 6.0 | 4.8 | 4.9 |
| Small writes | 1.5 | 2.1 | 1.8 |
| **Busy** | **80.8** | **81.6** | **84.8** |
| Disk time of a request, ms | 2.9 | 4.4 | 3.9 |
| GET p50 / p99, and PUT p50 / p99, ms | 3 / 39, 23 / 85 | 3 / 47, 15 / 49 | 2 / 47, 17 / 424 |
| The second run | 2 / 39, 20 / 58 | 3 / 44, 15 / 61 | 2 / 47, 15 / 45 |

The feeds differ in their misses. This is the least disk time of a request, by calculation. The ideal cache knows each read's probability, and a miss costs one seek and its transfer.
It assumes the library of a run at 1,700 requests/s, so its cache is a quarter larger than in the two slower runs.

| | Default feed | `small-reads` | `large-reads` | `old-photos` |
|---|--:|--:|--:|--:|
| Three replicas, ms | 1.47 | 1.59 | 1.50 | 1.47 |
| Misses if all of the SSD is an ideal cache, ms | 0.68 | 0.41 | 1.28 | 1.07 |
| The rate of those two alone, on disks that are always busy | 2,790 | 3,000 | 2,160 | 2,360 |
| Misses beside a log of 48 MiB, ms | 0.88 | 0.55 | 1.62 | 1.36 |
| The rate with those, a quarter more for the writes' seeks and flushes, and the emulator's 92% | 2,030 | 2,180 | 1,580 | 1,730 |
| Measured misses, ms | | 0.72 | 2.15 | 1.81 |

The last rate leaves nothing for irregular arrivals. So 1,700 is beyond this design on `large-reads`, and needs an ideal cache and regular arrivals on `old-photos`.
**The capacity was not raised.** At 2,000 requests/s of `small-reads` the disks were 92 and 93% busy, with a GET p99 of 46 and 45 ms, and a PUT p99 of 2,040 and 995 ms.
Through a repair at 1,190 requests/s that feed kept the limits, with 39 and 43 ms for GET, and 46 and 55 ms for PUT.

**A fivefold burst does not fit into 2% at this scale.** At 1,190 requests/s it brings 219 MB/s to each disk. A disk that did nothing else would leave 690 MB of 10 s to the log, and the whole SSD has 127 MiB.
Beside reads a disk wrote at most 79 MB/s, which is 1.8 times the usual uploads. The free half of the log lasts for about 0.15 s of the burst.
The log's size follows the rate and not the stored bytes: 1.5 GB is within 2% once a disk stores 75 GB, and the benchmark's disks store 7.

## Why an overload is slow

1. **It is noticed late.** Transfers are refused only after one has waited for 2 s. At 1.2 times the capacity that takes 12 s.
2. **The bound on bytes in flight lets the mean call take 0.5 s,** also while the gateway refuses others.
3. **Hits hide the misses from that bound.** If a fifth of the reads miss, a miss may take 2.5 s. So the bound on reads is rarely full, and misses wait until the data nodes' timeout of 2 s.
4. **A full log counts as stuck** after 1 s without a removal. Under saturating reads each piece and the fsync yield for 250 ms, which exceeds that. Writes then bypass the log and overtake the reads.

## The changes that were removed

The commit "Remove the early refusals of an overload of the disks" deletes them.

| Change | Its own gain |
|---|---|
| A backlog of transfers is an overload if it has grown for 2 s, or cannot drain within 2 s. The count includes the transfers in flight | In a model of one disk, the first refusal came within 7, 2.5 and 1.5 s at 1.2, 2.5 and 5 times the capacity. By calculation it took 15, 4 and 2.6 s |
| During an overload, the bound falls with the disks' queue time, to a sixth for reads and a third for writes into full logs | In that model the p99 was below 250 ms at the full rate, where a call alone took 500 ms |
| A log is stuck after 3 s | With the first two rows, bypasses fell from 6,200 to 10,700 in a run to 2,600 to 2,800. The counter includes canceled writes. Not measured alone |
| An access key whose uploads are refused for full logs gives its reads 300 ms at a data node | GET p99 from 1,278 to 1,393 ms to 252 to 260, measured together with the next row |
| A piece of a full log yields to reads for 112 ms instead of 250 | Successful PUTs from 36 to 51 a second to 73 to 75 |

**Wrong guesses.**

- A closed loop was expected never to grow. It grows while its clients start.
- The lowered bound was expected to end with the overload. A closed loop above that bound kept the overload going.
- The first two rows were expected to suffice with SSDs. The third cause was found only because they left the GET p99 at 1.3 s.
- The lowered bound at first applied to uploads that had been admitted. On starved cores they queued behind it for up to 10 s, and no new upload passed. A later commit gave them the regular bound.
- The longer timeout alone halved the successful PUTs, because the bypass had been their only way past the reads. Hence the last row.

**Rejected on paper.** A data node could refuse every read behind a standing queue, but a client with 128 parallel downloads keeps one without any overload.
Lowering the bound whenever the disks have queues would refuse reads beside another key's bulk upload. Serving the newest first starves closed loops.

## Their results with SSDs

`FEED=old-photos RATE=2600 PHOTOS=3000`, about twice the capacity, from clients that do not retry. The versions alternated. The host withheld about a tenth of the CPU time in the first run before.
This feed was meant for the last comparison only, but an earlier series on it led to the last two changes. No other feed was measured in an overload with them.

| | Before | After |
|---|---|---|
| Successful requests/s | 2,117; 1,667; 1,618 | 2,263; 2,204; 2,325 |
| GET p50, ms | 10; 3; 77 | 2; 2; 2 |
| GET p99, ms | 1,720; 1,565; 2,114 | 260; 253; 252 |
| Failed GETs | 5; 25; 31% | 3; 2; 2% |
| Successful PUTs/s | 79; 64; 97 | 73; 74; 75 |
| PUT p50, ms | 1,352; 1,475; 1,729 | 471; 367; 457 |
| PUT p99, ms | 2,376; 3,473; 4,014 | 1,827; 918; 1,020 |

The default feed at 1,700 requests/s had 41 and 58 ms afterwards, in one run.

## Their results without an SSD

`scripts/bench-overload.sh disks`, with clients that retry, on 10 or 12 cores beside two other clusters. The versions alternated. Each overload lasts 15 s, so its start decides the p99.

| Offered | Version | Successful requests/s | MB/s of GETs and PUTs | GET p50, ms | GET p99, ms |
|--:|---|---|---|---|---|
| 1.2 | Before | 636; 687; 670 | 142; 145; 144 | 643; 463; 553 | 2,408; 1,802; 1,384 |
| | After | 685; 695; 685 | 143; 145; 144 | 496; 393; 451 | 1,163; 897; 926 |
| 2.5 | Before | 1,025; 1,007; 1,057 | 172; 175; 178 | 160; 410; 344 | 2,343; 2,261; 2,343 |
| | After | 1,016; 1,003; 1,009 | 174; 171; 170 | 59; 76; 102 | 1,532; 1,606; 1,499 |
| 5 | Before | 1,688; 1,694; 1,716 | 215; 216; 222 | 7; 3; 3 | 2,089; 2,064; 2,277 |
| | After | 1,628; 1,659; 1,688 | 206; 210; 212 | 2; 2; 2 | 1,188; 1,155; 1,012 |

The shorter queues had a cost of about 4% of the bytes at five times the capacity. At 1.2 times, 844 to 2,833 attempts were refused instead of 0 to 501, and in one run 81 requests failed after their retries.

An earlier series of the first two changes ran while the host withheld a third of the CPU time. Its worst run served 75% of the capacity at 1.2 times, and had a GET p99 of 5 s at five times. Starved cores were not examined further.

## The present code

The same overload with SSDs ran on an otherwise idle machine, with 16 cores for the servers and 16 for the load. The versions alternated.
Both have the same rules for an overload. The present code completed less in two of three pairs, and the ranges overlap. That difference was not examined.

| | Before the changes | After their removal |
|---|---|---|
| Successful requests/s | 1,686; 1,474; 2,151 | 1,496; 1,639; 1,562 |
| Failed requests in 20 s | 16,143; 19,670; 6,543 | 22,837; 18,145; 22,040 |
| GET p50, ms | 70; 67; 2 | 69; 56; 75 |
| GET p99, ms | 1,974; 1,991; 1,786 | 1,589; 1,671; 1,982 |
| PUT p50, ms | 1,917; 2,081; 1,139 | 1,778; 1,647; 1,958 |
| PUT p99, ms | 4,620; 4,391; 3,146 | 4,129; 2,966; 3,703 |

## What stands in the way

- The admitted requests of an overload miss the limits by far, for the four causes above.
- A gateway sees the same growing backlog from clients that join a closed loop as from an open loop above the capacity. An earlier refusal therefore hits both.
- An overload ends only when the refusals stop. A shorter queue needs another rule for that end first, or it keeps refusing closed loops.
- With the removed changes, the gateways hedged 1,600 to 2,100 writes in 30 s of an overload, and the disks wrote about 40% more than the successful uploads need. The present code hedges by the same rule.
- Nothing was changed for 450 requests/s without an SSD. [Its account](disk-time.md#what-stands-in-the-way) still holds.
