# Release 0.3.0 beside 0.2.0

[The manual](../docs/performance.md) has the current runs. Its small objects were measured on 7370727.

## Small objects are slower

These runs are from bd8cdf4:

| Release | Highest rate, requests/s | Closed loop of 1,024 clients, requests/s |
|---|---|---|
| 0.3.0 | 111,628; 105,221; 109,029 | 122,525; 130,632; 131,830 |
| 0.2.0 | 101,251; 117,956; 118,452 | 110,885; 136,761; 138,699 |

In the two pairs that the host did not disturb, the highest rate was 11 and 8% below that of 17cd21c, and a closed loop 4.5 and 5% below.
In the first pair, 17cd21c waited 22 s for the host's CPUs and was the slower one. Later profiles found the causes, in [decoding](lookup-and-batch-decoding.md) and [garbage collection](cache-marking.md).

[An earlier single pair](small-gains-add-up.md) was level. Since then the slabs of the blob cache were deleted again (dce06e6), and each admission reads
the clock (6abe49a). The disk queue and the leader's table of arrival times are the other new costs of a request.

With those causes removed, the CPU time for a request was 1.008 times that of 17cd21c on eight cores. The guess that the highest rate would follow was not confirmed.
On 7370727, it was 1, 7 and 16% lower in three pairs. Both runs of the first pair waited over 80 s for the host's CPUs.
The last search ended at 103,358 requests/s with a GET p99 of only 13 ms, so one bad step of 2 s may have ended it early. Its steps were not kept.
The commit path and the admission changed after the comparison of CPU time, and have not been profiled with small objects.

## Flash on f50fbb5

These runs precede the last changes to commits and write hedges. Up to four clusters shared the machine.

| Flash | Requests/s | Condition | GETs from flash | GET p99, ms | PUT p99, ms | Runs within the limits |
|--:|--:|---|--:|--:|--:|--:|
| None | 200 | Release 0.2.0, with 1,800 photos | | 47 to 49 | 181 to 209 | 3 |
| 2% | 650 | | 83% | 44 to 54 | 169 to 248 | 1 |
| 4% | 880 | | 92% | 44 to 51 | 211 to 262 | 2 |
| 10% | 950 | | 98% | 39 to 47 | 234 to 276 | 2 |
| 10% | 1,100 | | 98% | 41 to 44 | 219 to 291 | 1 |
| 10% | 880 | A node joins | 97% | 40 to 45 | 243 to 260 | 2 |
| 10% | 880 | A node is killed and restarts | 95% | 44 to 47 | 197 to 297 | 1 |
| 10% | 880 | A node is lost and being repaired | 91% | 54 to 68 | 307 to 379 | 0 |
| 10% | 660 | The same | 90% | 47 to 50 | 226 to 253 | 2 |
| 2% | 650 | The reordering profile | 84% | 59 to 63 | 249 to 272 | 0 |
| 10% | 950 | The reordering profile | 98% | 43 to 47 | 260 to 283 | 0 |
| 10% | 220 | Only photos of 2 MB, with a GET limit of 150 ms | 58% | 63 to 64 | 257 to 315 | 0 |
| 40% | 330 | The same | 95% | 41 to 58 | 218 to 317 | 1 |

During those 16 s, a cache of 2% was written over four times, and one of 10% once. The preload had already written over the latter three times.

## Small objects as published with 0.2.0

`scripts/bench-main-job.sh --step-duration 2s`, with 50,000 objects of about 5 KB. The peers have 1,000 objects, and a confirmation of 5 s instead of 10.

| Store | Highest rate | Closed loop of 256 |
|---|---|--:|
| **photostore** | 113,782; **119,610**; 120,218 | |
| Version 0.1.0 | 67,506; 66,759; 77,970 | |
| photostore, beside the peers on a busy host | 86,713; twice stopped below 96,000 | 72,302 |
| SeaweedFS | 5,463; 4,577; 4,662 | 5,861 |
| MinIO | 2,695; 3,017; once stopped below 2,562 | 2,375 |
| Garage | Stopped below 682 to 1,199 | 1,532 |

"Stopped" searches reached their time limit. Three further runs of photostore on another guest gave 94,045, 121,671 and 142,607. In single closed loops of an earlier build, wrk
(`scripts/bench-wrk.sh 1024 6`) reached 111,700/s with a p99 of 40 ms, HTTPS 92% of HTTP's rate, and equal PUTs and DELETEs 44,900/s.
On a busy machine, listings reached 2,579 pages/s, against 328 for SeaweedFS without fsync.

## Photos as published with 0.2.0

`scripts/bench-workloads.sh originals renditions`. Closed loops have 64 clients and no gateway cache, and last seconds.

| Workload | photostore | SeaweedFS | MinIO |
|---|--:|--:|--:|
| Highest rate on renditions of 14 KiB to 2 MiB | 1,584; 6,449; 1,420 | 2,209; 1,051; one timeout | 1,721; 1,828; 1,561 |
| Uniform GETs of 2 MiB, a second | 3,709 | 2,712 | 1,678 |
| The same with data of twice the memory | 2,153 | 921 | 1,493 |
| Originals of 512 KiB to 40 MiB, GETs and ranges, MB/s | 8,242 | 5,371 | 4,157 |
| The same with 8 PUTs in 68, MB/s | 4,855 (one run 488) | 1,284 | 2,274 |

This virtual disk falls to 440 MB/s at times, which allows about 1,500 requests/s on renditions. While it is fast, 5,000/s have a GET p99 of 9 ms and a PUT p99 of 35 ms.
