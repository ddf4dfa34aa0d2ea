# The recovery log beside release 0.4.0

The recovery log had to be no slower than the witnesses that it replaces. [The manual](../docs/performance.md#this-release-beside-040) has the current figures, and [the last sections](#the-final-code-beside-release-040) have their runs.
The earlier runs come from four commits of one day: 5a13249d for the closed loops, 86b07e9f for flash with a log directory, 9568571e for hard disks alone, and c11892eb for the faults and the highest rate.

With small objects the two are level. With a log directory on an SSD, the median PUT on hard disks takes half as long.

On hard disks without an SSD the goal is missed. The first version was clearly slower: at 300 requests/s with `--variation 0.1`, its PUT p99 was 283, 264 and 257 ms
against 224, 242 and 231, so it was over the limit in all three runs. [Fewer frames and hedges](recovery-log.md) followed. The later runs had no variation, so the two series are not directly comparable.
They leave 3% at the median, and traces of the disks show where it goes:

| For each disk, a second | 0.4.0 | 0.5.0 |
|---|--:|--:|
| Writes below 64 KiB | 18.8 to 19.2 | 20.1 to 21.0 |
| Flushes | 32.2 to 33.1 | 33.3 to 33.7 |
| Writes of the file system's journal | 8.3 to 8.7 | 8.4 to 8.5 |
| Idle time | 23.5 to 25.1% | 22.3 to 24.2% |

About one of the extra writes is probably the data node's own witness, which used to share its write with a round. It cannot simply go, because a restore
[relies on it](bugs/restore-trusted-only-the-tail-files.md) to notice rolled-back log directories. Writing it only on nodes whose tail is on another device was not tried.
Each frame also goes to one spare node, as each witness did. Dropping it relieved the disks and [made the slowest PUTs slower](recovery-log.md).

## Hard disks before the upload log and the write slots

Three alternating runs on the same machine, with only the recovery log in the log directory.

| Photos (`scripts/bench-hard-disks.sh`) | Measure, ms | 0.4.0 | 0.5.0 |
|---|---|---|---|
| No SSD, `--rate 300 --duration 30s` | GET p99 | 38; 37; 37 | 39; 38; 38 |
| | PUT p50 | 157; 159; 161 | 164; 165; 163 |
| | PUT p99 | 230; 223; 225 | 237; 225; 237 |
| `FLASH_PERCENT=15 LOG_SIZE_MIB=256`, `--rate 900 --variation 0.1` | GET p99 | 35; 34; 34 | 31; 33; 30 |
| | PUT p50 | 154; 150; 153 | 75; 75; 72 |
| | PUT p99 | 233; 223; 227 | 131; 140; 126 |

Release 0.4.0 has no log directory. Without one, a PUT of this release is about 3% slower, and each disk makes about 1.5 more small writes a second.

## Small objects after the upload log

A search for the highest rate on 526383dc gave 93,629 and 86,274 requests/s, and one on 0.4.0 gave 79,395. A time limit of 55 s ended the three other searches, so no difference is established.

## Small objects before the last speed work

These three alternating runs preceded [the cheaper small requests](small-request-costs.md). No request failed.

| Small objects (`scripts/bench-main-job.sh --photos 20000`) | 0.4.0 | 0.5.0 |
|---|---|---|
| Highest rate, requests/s | Cut off; cut off; 98,014 | Cut off; 92,539; 92,627 |
| The mix from 512 clients for 5 s, requests/s | 57,669; 88,969; 96,052 | 83,991; 84,589; 90,359 |
| The mix from 2,048 clients, with a GET p99 of 55 to 74 ms, requests/s | 94,132; 132,222; 136,516 | 121,679; 124,144; 134,317 |

Searches for the highest rate were cut off after 70 s. The host withheld CPU time in the first run of 0.4.0. In the other two pairs, this release is 2 to 6% slower.

An earlier build of this release ran 30,000 requests/s for 20 s while a data node and the leader were killed, one node joined and another retired.
Its p99 was 7 ms for GET and 28 to 41 ms for PUT, against 7 to 17 ms and 26 to 54 ms in 0.4.0.

## The final code beside release 0.4.0

Release 0.4.0 (b65ab288) and f02c0243 ran alternately on an otherwise idle AMD EPYC virtual machine with 32 cores, whose memory had been touched beforehand.
The servers had 16 cores, and the generator of f02c0243 had the others. Each command starts a new cluster. No request failed or was refused in a reported measurement, and no answer was wrong.

```sh
export PHOTOSTORE=BINARY_TO_MEASURE GENERATOR=BINARY_OF_f02c0243
scripts/bench-main-job.sh --photos 20000 --json --concurrency 512 --duration 5s
scripts/bench-main-job.sh --photos 20000 --json --concurrency 2048 --duration 4s
scripts/bench-main-job.sh --photos 20000 --json --step-duration 2s --warmup 500ms
```

The cells have requests/s, the servers' CPU time for each request in µs, and the GET and PUT p99 in ms. The last column is the time that the virtual CPUs waited for the host, beside the CPU time that the run used.

| Run | Release | 512 clients | 2,048 clients | Highest rate | Waited, s |
|--:|---|---|---|---|--:|
| 1 | 0.4.0 | 84,639; 171.0; 12 / 35 | 120,356; 127.8; 70 / 70 | 84,032; 171.0; 32 / 58 | 7.3 of 2,055 |
| 2 | 0.5.0 | 82,352; 175.5; 13 / 33 | 119,309; 132.1; 68 / 68 | 87,739; 166.0; 24 / 82 | 8.8 of 1,832 |
| 3 | 0.4.0 | 81,159; 177.6; 13 / 34 | 116,159; 132.9; 73 / 69 | 86,055; 165.7; 22 / 47 | 7.2 of 1,807 |
| 4 | 0.5.0 | 87,868; 164.3; 11 / 33 | 122,163; 127.4; 62 / 64 | 108,636; 138.0; 47 / 77 | 1.2 of 1,169 |
| 5 | 0.4.0 | 91,346; 160.0; 11 / 31 | 122,633; 127.8; 74 / 67 | 94,497; 153.4; 25 / 48 | 1.6 of 1,522 |
| 6 | 0.5.0 | 87,676; 165.5; 12 / 32 | 125,973; 123.5; 59 / 65 | 93,518; 152.4; 30 / 73 | 6.0 of 1,445 |

No gain is established. The two runs in which the host withheld the least have the two highest rates, one for each release. In every search but that of run 4, the first confirmation failed,
and the rate then fell in growing strides of 4 to 14%, so that figure is coarse. The PUT p99 at the highest rate is higher in this release, in all three pairs.

## Beside the first version and the peers

Another machine of that kind ran three rounds of the first version (f824555), SeaweedFS, MinIO, Garage and f02c0243, in that order. [The peers' settings](performance-tables.md#one-machine) were those of the earlier releases.
Each store started empty on CPUs 0 to 15, and the generator of f02c0243 ran these commands on the others. The host withheld 0.6 to 1.8% of the CPU time from this release, and under 0.4% from the rest.

```sh
photostore bench --seed A --photos 1000 --preload-only --retries 5 --timeout 20s
photostore bench --seed A --photos 1000 --skip-preload --json --server-pids PIDS --concurrency 256 --duration 5s
photostore bench --seed B --photos 100 --sizes 2MiB --preload-only --retries 5 --timeout 20s
photostore bench --seed B --photos 100 --sizes 2MiB --skip-preload --json --server-pids PIDS --concurrency 64 --duration 5s
```

| Objects | Store | Requests/s | CPU time for each, µs | GET p99, ms | PUT p99, ms |
|---|---|---|---|---|---|
| 5 KB | 0.5.0 | 63,642; 63,064; 66,941 | 213; 214; 204 | 6; 6; 6 | 24; 29; 23 |
| 5 KB | First version | 44,426; 44,764; 45,488 | 287; 285; 278 | 11; 11; 11 | 24; 24; 23 |
| 5 KB | SeaweedFS | 5,924; 6,425; 6,243 | 2,428; 2,248; 2,287 | 72; 73; 75 | 193; 187; 191 |
| 5 KB | MinIO | 2,888; 2,596; 2,709 | 4,940; 5,342; 4,951 | 33; 33; 201 | 1,237; 1,311; 1,171 |
| 5 KB | Garage, separately | 1,871; 1,894; 1,811 | 2,052; 2,257; 2,346 | 494; 365; 313 | 737; 688; 635 |
| 2 MiB | 0.5.0 | 1,592; 1,605; 1,582 | 4,389; 4,352; 4,203 | 84; 81; 77 | 999; 1,004; 987 |
| 2 MiB | First version | 1,038; 1,477; 1,604 | 6,756; 5,794; 5,511 | 32; 35; 50 | 1,507; 1,319; 1,163 |
| 2 MiB | SeaweedFS | 1,208; 1,201; 1,200 | 12,117; 12,088; 12,057 | 78; 80; 78 | 289; 279; 281 |
| 2 MiB | MinIO | 1,305; 1,196; 1,242 | 11,470; 12,426; 12,021 | 77; 75; 69 | 330; 614; 383 |
| 2 MiB | Garage | 556; 563; 592 | 20,402; 21,230; 20,486 | 393; 340; 354 | 602; 545; 610 |

No measured request failed, and no answer was wrong. With 2 MiB, this release uses 7 of its 16 cores and writes about 1.2 GB/s of replicas to the one disk. That disk is the probable limit and the cause of the PUT p99, but it was not traced.

The manual used to have a row of release 0.2.0 for small objects: 72,302 requests/s, beside 5,861 for SeaweedFS, 2,375 for MinIO and 1,532 for Garage.
photostore's figure is 14% above this release's median, on another machine. Release 0.2.0 [made one sync fewer for each write](performance-tables.md#small-objects), and was not run again.

Garage answered the preload of small objects with status 404 in all three rounds, directly after the bucket had been created.
Its row for them is from three consecutive runs on a third machine, with the generator of b83c512c. There the bucket was created 2 s before the preload, with ten objects in it.
