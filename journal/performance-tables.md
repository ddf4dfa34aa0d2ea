# Measurements of releases 0.2.0 to 0.5.0

These are the full tables behind the summaries in [Performance](../docs/performance.md), which defines the highest rate.

## One machine

An otherwise idle AMD EPYC guest with 32 cores, 125 GiB and one virtual disk. All servers share 16 cores, and the generator has the rest.
photostore has 3 metadata nodes, 6 data nodes and 2 gateways, with its defaults. The peers have 6 storage nodes: SeaweedFS 4.18 with 3 copies, made durable
by `chattr +S` and etcd; MinIO 2025-01 with erasure coding 4+2, which writes half as many bytes; and Garage 2.2 with fsync. Each cell has three alternating runs, or their median.

### Small objects

`scripts/bench-main-job.sh --step-duration 2s` finds the highest rate with 50,000 objects of about 5 KB.

| Release | Highest rate, requests/s | The servers' CPU time for a request at that rate, µs |
|---|---|---|
| 0.3.0 | 46,780; 119,007; **103,358** | 266; 120; 136 |
| 0.2.0 | 47,120; 127,781; **122,709** | 264; 114; 118 |

The medians are bold. During the first pair of runs, the host withheld much of the guest's CPU time.

From release 0.4.0 on, each write waits for one more sync on three data nodes. These runs of 5 s use the closed loops and rows of `scripts/bench-workloads.sh`, with the same objects.
The highest rate of 0.4.0 was not searched for.

| Workload | 0.3.0 | 0.4.0 (5779a13) |
|---|---|---|
| The mix from 512 clients, requests/s | 72,779; **93,345**; 101,865 | 62,985; **82,629**; 82,910 |
| PUTs from 512 clients, requests/s | 22,204; **28,866**; 29,919 | 23,994; **24,197**; 24,913 |
| PUTs from one client, requests/s | 321; 369; **363** | 233; 267; **257** |
| PUT p99 in an open loop of 30,000 requests/s, ms | 34; **19**; 19 | 30; **25**; 19 |

The host withheld the most CPU time from the first pair of runs.

The peers ran beside release 0.2.0 on a busier host, with 1,000 objects and a confirmation of 5 s instead of 10.

| Store | Highest rate, requests/s | Closed loop of 256 clients, requests/s |
|---|---|--:|
| photostore 0.2.0 | One search reached 86,713. Two timed out with an upper bound of 96,000 | 72,302 |
| SeaweedFS | 5,463; 4,577; 4,662 | 5,861 |
| MinIO | Two searches reached 2,695 and 3,017. One timed out with an upper bound of 2,562 | 2,375 |
| Garage | All searches timed out, with upper bounds of 682 to 1,199 | 1,532 |

The figures for round trips and the fleet below were also measured on release 0.2.0.

### Photos

These are closed loops of 64 clients for 3 s, without the gateways' cache, on photos that fit into the page cache.

```sh
PHOTO_COUNT=300 DEV_FLAGS=--node-flag=gateway:--cache-size=0 scripts/bench-workloads.sh originals renditions
```

| Workload | photostore 0.3.0 | photostore 0.2.0 | SeaweedFS | MinIO |
|---|--:|--:|--:|--:|
| Uniform GETs of 2 MiB, requests/s | 3,917 to 4,068 | 3,196 to 3,769 | 2,712 | 1,678 |
| GETs and ranges on originals of 512 KiB to 40 MiB, MB/s | 7,914 to 8,228 | 6,878 to 6,985 | 5,371 | 4,157 |
| The same with 8 PUTs in 68 requests, MB/s | 4,138 to 5,006 | 4,016 to 4,411 | 1,284 | 2,274 |
| 60 GETs to 8 PUTs on renditions of 14 KiB to 2 MiB, requests/s | 7,256 to 8,097 | 7,734 to 8,723 | Not run | Not run |

The peers' figures are medians from another guest of the same kind, so they are only roughly comparable.
At times this virtual disk is throttled to 440 MB/s, which allows about 1,500 requests/s on renditions.

### Large uploads

These three alternating runs of 0.5.0 used a busy Intel Xeon guest with AVX-512, with the servers on 8 cores and the data on a `tmpfs`. They checked statuses, and not bytes.
Rates varied twofold with the other work, and [the journal](md5-lanes.md) has further runs, in some of which MinIO was faster.

| Workload | photostore | MinIO |
|---|---|---|
| PUTs of 2 MiB from 64 clients, requests/s | 195; 244; 454 | 144; 118; 380 |
| The servers' CPU time for one of them, ms | 16.7; 16.3; 14.9 | 18.7; 19.0; 17.0 |
| PUTs of 2 MiB from one client, p50 in ms | 10.6; 13.0; 10.6 | 14.6; 15.2; 9.7 |
| Multipart upload on one connection, with parts of 8 MiB, MB/s | 224; 201; 237 | 161; 214; 273 |

### Round trips

`go test ./test/roundtrips -run NONE -bench . -benchtime 1x` gives every link a round trip of 20 ms, with five members. The median uncached GET takes 3.3 round trips, and a PUT 4.5.

### Overload

`scripts/bench-overload.sh cpu`, `disks` and `link` offer multiples of a closed loop's rate for 15 to 20 s, from [clients that retry](../docs/bench.md) and drop nothing.
Each cell covers three runs (36564d1) on shared virtual machines with 4 or 8 cores.

| Bottleneck | Setup | Capacity, requests/s |
|---|---|--:|
| CPU | Small objects, and one gateway on one core | 7,600 to 15,500 |
| Disks | The photo feed on six emulated hard disks | 707 to 726 |
| Link | The photo feed, and a gateway whose link is capped at 600 Mbit/s. `Expect` adds `--expect-continue` | 162 to 208 |

The percentages refer to the capacity. With photos, small objects inflate the counts, so the bytes, which include three copies of each PUT, are the stricter measure.
The thumbnail is cached, and a separate client reads it. The last two columns are the GET p99 at half of the capacity, before the overload and from 2 s after it has drained.

| Bottleneck | Offered | Requests, % | Bytes, % | PUTs, % | Refusals | GET p99, ms | Thumbnail p99, ms | Drain, s | Before, ms | After, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| CPU | 0.9 | 89 to 90 | 89 to 90 | 89 to 91 | 578 to 9,387 | 1,212 to 3,326 | 1,237 to 2,900 | 0 | 6 to 24 | 13 to 25 |
| CPU | 1.2 | 68 to 115 | 68 to 115 | 70 to 118 | 4,506 to 11,300 | 74 to 635 | 71 to 3,146 | 2 to 19 | 7 to 87 | 4 to 30 |
| CPU | 2.5 | 119 to 138 | 119 to 138 | 121 to 140 | 10,513 to 18,495 | 42 to 418 | 47 to 569 | 28 to 57 | 2 to 29 | 7 to 18 |
| CPU | 5 | 100 to 130 | 100 to 130 | 102 to 131 | 10,327 to 16,033 | 53 to 272 | 63 to 299 | 81, 102, over 430 | 7 to 21 | 24 and 25 |
| Disks | 0.9 | 88 to 90 | 89 to 92 | 89 to 94 | 0 | 119 to 489 | 7 to 14 | 0 | 38 to 42 | 37 to 43 |
| Disks | 1.2 | 100 to 104 | 95 to 103 | 96 to 104 | 5,088 to 7,515 | 2,392 to 2,490 | 10 to 30 | 3 | 32 to 42 | 35 to 42 |
| Disks | 2.5 | 126 to 134 | 109 to 112 | 112 to 121 | 41,043 to 42,824 | 2,343 to 2,474 | 18 to 41 | 3 to 4 | 35 to 47 | 34 to 56 |
| Disks | 5 | 136 to 179 | 118 to 146 | 160 to 191 | 60,934 to 105,204 | 2,802 to 2,867 | 569 to 1,950 | 4 to 7 | 36 to 60 | 40 to 61 |
| Link | 0.9 | 86 to 89 | 82 to 91 | 81 to 91 | 0 | 520 to 1,028 | 399 to 618 | 0 to 1 | 110 to 216 | 84 to 247 |
| Link | 1.2 | 109 to 113 | 89 to 102 | 89 to 104 | 1,023 to 1,318 | 2,212 to 2,966 | 709 to 1,745 | 2 to 10 | 150 to 283 | 99 to 475 |
| Link | 2.5 | 179 to 182 | 93 to 104 | 108 to 147 | 6,994 to 8,137 | 1,958 to 3,768 | 1,130 to 1,933 | 4 to 10 | 110 to 274 | 93 to 379 |
| Link | 5 | 260 to 312 | 73 to 102 | 104 to 207 | 20,185 to 21,297 | 2,654 to 4,391 | 1,982 to 3,342 | 10 to 32 | 180 to 256 | 151 to 696 |
| Link, `Expect` | 0.9 | 91 | 90 to 93 | 85 to 91 | 0 | 578 to 975 | 424 to 639 | 0 | 113 to 153 | 117 to 197 |
| Link, `Expect` | 1.2 | 107 to 116 | 89 to 95 | 90 to 107 | 379 to 2,116 | 1,999 to 2,638 | 881 to 1,573 | 4 to 9 | 120 to 270 | 93 to 172 |
| Link, `Expect` | 2.5 | 160 to 175 | 81 to 94 | 90 to 101 | 9,095 to 12,158 | 2,523 to 4,948 | 1,499 to 2,556 | 13 to 18 | 127 to 210 | 99 to 162 |
| Link, `Expect` | 5 | 262 to 279 | 89 to 94 | 85 to 103 | 23,171 to 26,574 | 3,326 to 4,981 | 2,310 to 3,523 | 11 to 20 | 101 to 139 | 98 to 120 |

The thumbnail failed five times, all in the run that did not drain. With photos, the GET p99 includes the requests that waited for 2 s before the refusals began.
The CPU rows vary with the host: one machine completed 10,500 and 18,400 requests/s in successive overloads. A CPU overload of only 8 s completed 77 to 84%, partly
because the clients open 4,096 connections in it. [Sizing](../docs/sizing.md) has the figures for slow clients.

## Hard disks with flash

These figures come from six [emulated hard disks](../docs/bench.md) of the simple profile, with the photo feed, deletes being erased, and memory caches off.
Each node's [flash](../docs/flash.md) is an emulated SSD. No request to photostore failed in any run of this section.

```sh
PHOTOS=1500 FLASH_PERCENT=10 scripts/bench-hard-disks.sh --rate 1700 --warmup 6s --duration 25s
```

`FLASH_PERCENT` is a share of the 11 GB of preloaded replicas. The uploads about double those bytes, so the table also gives the flash's share of the stored bytes
at the start, in the middle and at the end of the measurement. Each row has three runs on one half of the 32-core machine, while another row ran on the other half.

| `FLASH_PERCENT` | Share of the stored bytes, % | Requests/s | Duration | Times the flash was overwritten | GETs from flash | GET p99, ms | PUT p99, ms | Runs within the limits |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 1.8, 1.5, 1.3 | 1,100 | 25 s | 9 | 83% | 44 to 45 | 208 to 216 | 3 |
| 2 | 1.8, 1.5, 1.2 | 1,200 | 25 s | 10 | 83% | 48 to 50 | 266 to 291 | 0 |
| 3.3 | 2.7, 2.0, 1.6 | 1,200 | 45 s | 11 | 87% | 44 | 210 to 230 | 3 |
| 10 | 8.0, 5.5, 4.2 | 1,500 | 45 s | 4.3 | 95% | 38 to 39 | 215 to 222 | 3 |
| 10 | 8.5, 6.5, 5.3 | 1,700 | 25 s | 2.7 | 96% | 40 to 41 | 242 to 255 | 2 |

With `FLASH_PERCENT=15`, those shares are 12.8, 9.8 and 7.9%. Five of six runs at 1,700 requests/s were then within the limits, with a GET p99 of 35 to 37 ms and a PUT p99 of
204 to 236 ms, and the flash was overwritten 1.8 times. That machine had other work. In the sixth run, all emulated disks paused repeatedly, and the PUT p99 was 2.8 s.

The caches wrote 0.34 bytes for each byte that the disks stored. The journal [accounts for the disks' time](hard-disk-commits.md#where-the-time-goes),
and [compares five cache policies with the ideal](flash-cache.md#policies). [Repair](../docs/repair.md) has the figures for a lost, joining or restarting node, and for a lost rack.

The following runs lasted 20 to 25 s on virtual machines with 8 cores, where the emulator is up to a tenth slower. They show rates that were tried, and not the highest ones.

| Condition | `FLASH_PERCENT` | Requests/s | GETs from flash | GET p99, ms | PUT p99, ms | Runs within the limits |
|---|--:|--:|--:|--:|--:|--:|
| The feed has 600 photos and no flash | | 450 | | 42 to 45 | 195 to 199 | 3 of 3 |
| The flash is small | 1 | 850 | 76% | 48 | 225 | 1 of 1 |
| One node's flash hangs for 10 s, fails, fills up or is wiped | 10 | 880 | 86 to 96% | 36 to 43 | 145 to 197 | 1 of 1 for each |
| Old photos are the popular ones (`--keys zipf:70,newest:20,uniform:10`) | 2 | 800 | 80% | 41 to 45 | 173 to 193 | 2 of 2 |
| The renditions have 45 KB, 550 KB and 4.5 MB | 10 | 550 | 98% | 57 to 64 | 233 to 264 | 0 of 2 |
| The disks have ext4 | 10 | 1,300 | 96% | 39 | 185 | 1 of 1 |
| The disks have the reordering profile | 10 | 1,150 | 96% | 44 to 46 | 213 to 232 | 2 of 2 |
| The same disks | 10 | 1,400 | 95% | 44 | 418 | 0 of 1 |
| The same disks | 2 | 950 | 83% | 52 to 59 | 285 to 297 | 0 of 2 |
| All photos have 1 to 3 MB, and the GET limit is 150 ms | 2 | 200 | 39% | 65 to 71 | 234 to 266 | 1 of 3 |
| The same photos | 10 | 250 | 58% | 63 to 73 | 243 to 338 | 1 of 3 |
| The same photos | 20 | 300 | 71% | 63 to 75 | 244 to 348 | 1 of 3 |
| The same photos | 40 | 370 | 91% | 55 to 59 | 200 to 226 | 2 of 2 |

The peers ran on one of those machines, alternating with photostore three times. Each run had 400 photos and a closed loop of 48 clients, for 15 s after 10 s of warm-up.

| Store | Requests/s | GET p99, ms | PUT p99, ms | Failed requests |
|---|--:|--:|--:|--:|
| photostore, with 185 MB of flash for each disk | 1,653 to 1,830 | 46 to 51 | 281 to 297 | 0 |
| SeaweedFS, durable, with the same flash as its `ssd` tier | 401 to 614 | 113 to 130 | 438 to 4,948 | 1 to 118 |
| SeaweedFS, durable, without flash | 135 to 145 | 643 to 930 | 4,260 to 6,423 | 0 |
| MinIO 4+2, without flash | 92 to 98 | 549 to 606 | 5,505 to 6,586 | 0 |

SeaweedFS wrote the uploads to volumes of 24 MB on the SSDs, and `volume.tier.move` ran continuously. It moved far less than the clients uploaded, so that rate cannot last.

## Fleet

[Release 0.5.0 ran on 3,000 nodes](time-of-a-fleet.md). The [fleet test](../docs/fleet-test.md) of release 0.2.0 ran on AMD EPYC virtual machines, taken as they came, with round trips of about 3 ms. It had 5 metadata nodes of 8 cores, 48 gateways of 4,
and 300 data nodes on 60 machines of 4. Sixteen generators had 8 cores each, and 4 in the fault runs. Two million objects of 1 to 4 KiB are preloaded. Each request goes to the gateway with the fewest in progress, and none is retried.

Five minutes at 136,000 requests/s (56121a6) failed no request, with a GET p99 of 30 ms and a PUT p99 of 120 ms, and no second over a limit.

### Faults at 68,000 requests a second

![Latency in each second of the third run](fleet-latency-0.2.0.svg)

In three runs of 150 s (c39ec67), with a repair delay of 10 s, **no request failed**, and 145 to 147 seconds were within both limits.

| Event | Worst second's GET p99, ms | Worst second's PUT p99, ms |
|---|--:|--:|
| 30 nodes join | 29, 30, 49 | 84, 210, 158 |
| Two machines with 10 nodes lose power, and their repair begins | 62, 76, 50 | 110, 210, 157 |
| A rack of 55 nodes is cut off for 8 s | 32, 42, 35 | 230, 236, 243 |
| A follower freezes and returns | 27, 34, 32 | 81, 83, 186 |
| The leader freezes and returns | 31, 45, 32 | 451, 475, 356 |
| The leader is cut off and returns (two runs) | 47, 34 | 403, 459 |
| The leader is killed and restarts (two runs) | 44, 25 | 383, 371 |
| 30 nodes retire, in 20 to 40 s | 87, 44, 43 | 276, 153, 167 |

The fullest node then held at most 1.015 times its share. All 11,090,801 objects were read back, and `fsck` was clean.

## Metadata group

These runs use `metabench fill` and `metabench run`, as `scripts/bench-metadata.sh` does, with 100 to 125 million objects (14 to 18 GB). Five members ran on virtual machines with 8 AMD EPYC vCPUs.
Their hosts took up to 1.5 vCPUs at times, and four slow machines were replaced between runs. A cgroup capped each member, page cache included, at a tenth of the loaded index (1.45 GB, with `--memory 1200MiB`)
or at a fifth (2.9 GB, with 2 GiB). Two generators sent 120,000 lookups/s, a tenth of them uniform, and 16,000 commits/s. No request failed while a majority was running.

The ranges cover the intervals of both generators, which last 30 s in the first two rows and 10 s in the others. All faults ran at a tenth.

| Case | Runs | Lookup p99, ms | Commit p99, ms | Worst second of each, ms |
|---|--:|--:|--:|--:|
| Ten minutes at a fifth | 1 | 8 to 20 | 21 to 45 | 150 and 211 |
| Ten minutes at a tenth, from 30 s after a cold start of the group | 1 | 12 to 27 | 16 to 60 | 53 and 112 |
| A follower is killed and restarts cold | 1 | 16 to 19 | 29 to 38 | 25 and 69 |
| An empty member copies the index, installs it and catches up | 1 | 14 to 30 | 20 to 52 | 53 and 79 |
| A follower restarts cold while another is stopped for 20 s | 3 | 17 to 45 | Up to 99 | 60 and 116 |

At a tenth, one generator kept the lookup limit of 20 ms in every interval, and the other in all but the last four. Commits exceeded 50 ms only in the last interval, in which a rebuild of the key filter began.
The third and fourth rows show one generator. The other fell up to 83 ms behind its own schedule, also before the copy began, and its worst seconds were 200 and 148 ms.

| Copy of 18 GB to an empty member, without load | Copy, MB/s | Four plain TCP streams, MB/s |
|---|--:|--:|
| Over a fast link | 385 | 426 |
| Over a slow link, first half | 121 | 129 |

Under the load above, the copy yields to the clients, and ran at 80 to 130 MB/s.

| Closed loop, each alone | With `--memory 8GiB` and the index in the page cache | At a tenth |
|---|--:|--:|
| Lookups/s | 556,000 to 629,000, with the generators as the limit | 335,000, beside 16,000 commits/s |
| Commits/s | 81,000 to 88,000 for 40 s | 61,000 to 74,000 |

Through S3, 64 clients listed 3,164 to 3,695 pages of 1,000 keys a second on one busy machine. In the same three alternating runs, SeaweedFS without fsync listed 444 to 528, and MinIO 47 to 52.

## Missed targets

| Target | Measured | Bottleneck |
|---|---|---|
| 136,000/s on 16 cores | 87,700 to 108,600 | [CPU time for each request, and garbage collection](small-request-costs.md) |
| 340,000/s on 3,000 nodes within the limits | No error, with a p99 of 266 ms for GET and 713 ms for PUT | [Stolen CPU time, and the commit's tail](time-of-a-fleet.md#what-stands-in-the-way) |
| The loss of a zone at that load, with no failed GET and no PUT over 1 s | PUTs of up to 5 s, and failures for 16 s around a power loss | [Not confirmed](time-of-a-fleet.md#a-zone-fails-at-227000s) |
| Small objects as fast as release 0.2.0 | The rate is 1 to 16% lower in three pairs of runs | [Partly identified](performance-0.3.0.md) |
| A repair of 25 MB/s on each hard disk, beside clients | [18 to 20 MB/s, in 85% of the idle time](../docs/repair.md) | [The transfers and the remaining seeks fill the disks](repair-speed.md#where-the-rest-goes) |
| Photos at twice the best peer | 1.5 to 1.9 times, and level on renditions while the disk is throttled | [CPU](read-path.md), and the disk with three copies |
| 450/s on six hard disks without an SSD | A PUT p99 of 243 to 257 ms | [The wait for a write slot, and then for three disks and a frame](disk-time.md#what-stands-in-the-way) |
| A multipart upload of 500 MB/s on one connection | 256 to 260 MB/s | [One virtual disk under all replicas](early-part-writes.md#what-stands-in-the-way) |
| 14 ms of CPU for a PUT of 2 MiB | 15.8 ms | [Hashes, ciphers and TCP](large-writes.md#where-the-cpu-time-goes) |
| A repair with half of the free bandwidth, at 1.5 times the p99 | 40 to 49%, at up to 1.8 times | [Not identified](background-bandwidth.md) |
| Admitted requests within the limits in overload | See above | [The wait that tells a stall from an overload](gateway-queues.md) |
| No refusal at 90% of a core's capacity, and 90% completed in its overload | The worst run completed 68%. Up to 3% of the attempts were refused, in runs without [the rule for a draining backlog](bugs/draining-backlog-refused.md) | [New connections, refusals and a varying host](saturated-cpu.md#what-an-overload-costs) |
| 90% of an overloaded link | 73 to 104% of the bytes | [Retransmissions and refused uploads](congested-link.md#what-remains) |
| Index p99 of 20 ms for lookups and 50 ms for commits, in every second | See above | [Stolen CPU time, scheduling and garbage collection](table-reads.md#what-remains) |
| 120,000 commits/s | 102,000 to 105,000, and 77,000 to 88,000 with 200 million objects | [Probably the commands, which run in order](metadata-time.md#what-remains) |

The journal has [the figures of 0.1.0](performance-0.1.0.md), which include etcd and 1,000 data nodes.
