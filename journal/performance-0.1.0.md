# The figures of release 0.1.0

The performance page as it stood at that release. Later entries compare with these runs.

On 16 cores, the main job reaches **62,700 requests/s** within the latency limits (median of 45,700, 62,700 and 75,200). That is 11.8 times
the best durable peer measured, and below the goal of 68,000. [Missed targets](#missed-targets) lists every miss.

## Method

```sh
scripts/bench-main-job.sh                                     # the highest rate
scripts/bench-workloads.sh operations photos shapes uncached
PEAK_RATE=70000 scripts/bench-workloads.sh faults overload
```

- **Machine:** an otherwise idle AMD EPYC guest with 32 cores, 125 GiB and one virtual ext4 disk; Linux 6.18, Go 1.26. All servers share 16 cores
  and the disk. The [generator](../docs/bench.md) has the other 16 and verifies every byte. No answer was wrong in any run.
- **photostore:** 3 metadata nodes, 6 data nodes and 2 gateways, with the defaults: fsync, checksums, signatures and TLS between nodes.
- **Peers**, with 6 storage nodes, ran alternately with photostore on the same machine. SeaweedFS 4.18 has 3 copies, and is made durable with
  `chattr +S` and a three-member etcd. MinIO 2025-01 has erasure coding 4+2, so it writes half as many bytes.
- **Load:** a closed loop runs for 3 s. photostore has 50,000 small objects and 512 clients (64 for LIST and 2 MiB). The slower peers have 3,000
  objects and 128 clients (32). Every store has 1,000 objects of 2 MiB. The highest rate is confirmed for 10 s, and for 5 s on a peer.
- **Noise:** other guests took CPU time, most of all during the run of 45,700/s. No run was left out.

## Beside the peers and the baseline

Requests a second: the median and range of three runs, with warm caches. CPU is the median over all server processes, for one request.

| Workload | photostore | SeaweedFS | MinIO | Ratio to the best | CPU µs: photostore, SeaweedFS |
|---|--:|--:|--:|--:|--:|
| **Highest rate, 60:8, about 5 KB** | 62,657 (45,727–75,244) | 5,307 (3,570–5,397) | 2,950¹ | 11.8 | 209, 2,690 |
| The same at the `baseline` tag | 46,419 (45,454–48,525) | | | 8.7 | 279 |
| 60:8, closed loop | 71,078 (59,098–76,743) | 4,901 (3,860–5,575) | 2,718¹ | 14.5 | 185, 2,874 |
| Small GET | 119,445 (97,610–126,596) | 9,777 (7,002–11,589) | 4,074¹ | 12.2 | 114, 1,520 |
| Small PUT | 23,078 (19,799–24,447) | 1,354 (1,047–1,568) | 873¹ | 17.0 | 473, 10,186 |
| DELETE | 49,304 (39,212–51,956) | 3,882 (2,692–4,347) | 1,527¹ | 12.7 | 205, 3,750 |
| LIST of 1,000 keys | 1,795 (1,782–1,892) | 412 (294–433) | 34¹ | 4.4 | 5,989, 36,775 |
| GET 2 MiB, Zipf | 4,533 (3,667–4,849) | 2,012 (1,546–2,177) | 1,559 (1,467–1,622) | 2.3 | 3,222, 7,217 |
| GET 2 MiB, uniform | 2,617 (2,128–2,642) | 1,973 (1,417–2,237) | 1,516 (1,487–1,644) | 1.3 | 5,594, 7,361 |
| 60:8 at 2 MiB | 1,582 (1,536–1,643) | 972 (792–1,100) | 1,158 (1,000–1,326) | 1.4 | 7,130, 14,476 |
| PUT 2 MiB² | 102 (99–142) | 187 (162–196) | 325 (308–335) | 0.3 | 25,158, 62,047 |

¹ One run. ² Directly after the mixed row. On a new cluster on another machine, three runs gave 385, 396 and 422.

At the highest rates, GET p99 was 30 to 48 ms and PUT p99 42 to 57 ms. The range overlaps the baseline's, because of the disturbed run.

A second series, on another machine of the same kind and with the current overload rules, gave highest rates of 35,687, 66,145 and 66,510.
The first was the machine's first heavy load, and these guests are slow until their memory has been touched. In between, Garage 2.2 with fsync
served 1,628, 1,750 and 1,837 requests/s at 60:8 in a closed loop (600 objects, 128 clients); its other rows are not measured.
SeaweedFS without fsync is not measured: it answered the preload with status 500 in all six attempts.

**warp 1.3.1 does not confirm the headline.** `warp mixed` at 60:8 and 4 KiB gave 17,175/s on photostore and 5,670/s on SeaweedFS, one run each.
Its GETs took 2.9 ms on average, so only about 60 of its 512 clients had a request in flight: warp was the limit.

## Traffic shapes

Closed loop, 60:8 with small objects unless named. One run each, on a second machine of the same kind.

| Gateway cache on | Requests/s | CPU µs | Gateway cache off, uniform keys | Requests/s | CPU µs |
|---|--:|--:|---|--:|--:|
| Default keys | 74,438 | 183 | 60:8, page cache | 61,195 | 215 |
| Newest hottest | 75,627 | 178 | GET, page cache | 88,949 | 148 |
| One viral key | 88,529 | 147 | GET, disk³ | 47,470 | 261 |
| Ranges | 86,883 | 153 | 60:8 at 2 MiB, page cache | 1,542 | 9,394 |
| Signed payloads | 85,233 | 157 | GET 2 MiB, page cache | 1,874 | 7,792 |
| HTTPS | 81,210 | 177 | GET 2 MiB, disk³ | 1,940 | 7,328 |
| Renditions of 8 KiB to 2 MiB | 4,807 | 1,910 | | | |
| Ranges of 2 MiB objects | 8,957 | 1,606 | | | |
| GET 2 MiB over HTTPS | 3,333 | 4,489 | | | |
| PUT 2 MiB, signed | 453 | 23,313 | | | |

³ Segments are evicted from the page cache every 0.1 s, so some reads still hit it, and the host may cache the virtual disk. Data larger than
memory is not measured, nor is the throughput of multipart uploads, copies, DeleteObjects and presigned URLs; [the journal](s3-copy.md) has their latencies.

## Faults and overload

Open loop for 8 s without retries; the fault begins after 2 s. **No request failed.** Each cell has one run at 49,300/s and one at 32,000/s.

| Fault | Slowest GET, ms | Slowest PUT, ms | Seconds over the limits |
|---|--:|--:|--:|
| Data node killed | 58, 47 | 70, 25 | 0, 0 |
| Data node frozen | 43, 21 | 69, 59 | 0, 0 |
| Data node stopped for 45 ms in every 50 | 66, 35 | 82, 67 | 0, 0 |
| Leader killed | 228, 224 | 252, 223 | 2, 2 |
| Leader frozen | 721, 692 | 729, 709 | 3, 2 |

At 125,300/s, twice the median highest rate, goodput was 78,200/s in one run. Refusals had a p99 of 54 ms, admitted GETs of 63 ms, and a gateway
held at most 951 MiB, cache included. These runs precede the rule that raises the overload target to twice the usual latency.

## Roofline

| Path | Limit | Reached |
|---|---|--:|
| PUT 2 MiB | Six `dd oflag=direct,dsync` writers of random bytes reach 1,472 MB/s (1,442–1,726): 234/s at three copies | 44% |
| The same on a new cluster | 1,673 MB/s (1,640–2,303): 266/s. So `dd` understates this disk's best case | 149% |
| GET 2 MiB, cache off | Estimate: 3.0 ms for the internal call and 0.7 ms to send the response, or 4,300/s on 16 cores | 43% |
| Main job | Estimate: 80 µs for sockets, fsyncs and the index, or 200,000/s on 16 cores | 31% |

## Missed targets

| Target | Measured | Bottleneck |
|---|---|---|
| Main job at 68,000/s | Medians of 62,657 and 66,145; one run of six exceeded it | CPU. GET p99 passes 50 ms near saturation, or when the host takes the cores |
| LIST at 5 times the best peer | 4.4 times | Decoding the page and writing its XML, in the gateway |
| Uniform GET of 2 MiB at twice the best peer | 1.3 times | CPU: system calls are 58% of a gateway, AES-GCM 16% and the CRC 10% |
| 60:8 at 2 MiB at twice the best peer | 1.4 times | PUTs wait for the disk (p99 about 400 ms) |
| PUT of 2 MiB at 90% of the disk | 44% after the mixed row | Not identified. The servers use under 6 cores and rewrite few blobs; the rate at which the disk takes direct writes varies fourfold |
| Main job at 3 times SeaweedFS without fsync | Not measured | |

## Metadata group

```sh
OBJECTS=10000000 scripts/bench-metadata.sh                                                    # 16,000 commits/s and 120,000 lookups/s
scripts/bench-metadata.sh --commits=-1 --lookups 0 --concurrency 512                          # commit ceiling
scripts/bench-metadata.sh --commits 0 --lookups=-1 --clients 20 --concurrency 160             # lookup ceiling
```

The script runs everything on one machine. The figures below come from its two steps, `metabench fill` and `metabench run`, with each member and the generator on a virtual machine of their own: 8 AMD EPYC cores, 32 GiB, 2 ms round trips, fsync under 1 ms. Speed varies between such machines and between runs.

The index is bulk-loaded with photos that have 55-byte keys. Commits then go through TLS, Raft and fsync: 80% new keys, 10% overwrites and 10% deletes, spread over all keys. Lookups are linearizable, follow Zipf's law, and are each verified. Each member has `--cache-size 1GiB`. **The operating system's page cache held most of the index; reads from a cold disk are not measured.**

| Objects loaded, 3 voters | 1 million | 10 million | 100 million |
|---|--:|--:|--:|
| Bytes per object, blob row included | 145 | 144 | 142 |
| p99 of commits and of lookups, at 16,000 and 120,000 a second | 37, 33 ms | 27 to 59, 24 to 35 ms | 31 to 82, 49 to 113 ms |
| Commit ceiling, a second | 55,000 to 57,000 | 37,000 to 47,000¹ | 60,000 |
| Lookup ceiling, a second | 1,040,000 to 1,150,000 | at least 560,000 | 270,000 (180,000 uniform) |
| LIST page of 1,000 keys under that load, median | 15 ms | 15 ms | 30 ms |

¹ Without the prefetch of waiting entries. With it, 5 voters on 10 million objects reach 65,000 commits/s. They reach 930,000 lookups/s.

Live writes store about 4 bytes more for each object than the loader. Extrapolated, 2 billion objects take 290 GB. The rates do not extrapolate: lookups fall with the cache's hit rate, so a larger index needs a larger `--cache-size`.

- **Ten minutes on 100 million objects** (`--warmup 60s --duration 30s --intervals 20`, `--cache-size 4GiB`, three members and the generator on 16 cores of one machine that also ran other work) had no error. Nineteen of the twenty intervals held 16,000 commits/s and 120,000 lookups/s, with medians of 10 to 25 ms and p99 of 40 to 400 ms. The last one reached 94% and 93% of those rates, and fell up to 4.5 s behind; other load rose on the machine at about that time.
- **Empty caches cannot take that load at once.** With 4 GiB the group fell up to 6.5 s behind in its first minute. With 1 GiB, on separate machines, it fell 3.7 s behind for 40 s in one run (the table has the four 10-second intervals after that), and up to 22 s in a ten-minute run, which used 3.4 to 4.5 cores and 3.0 GiB for each member.
- **A snapshot** of 2.4 GB reached a new member in one transfer of 36 s under the same load. Commit p99 was 33 ms, against 27 ms before.
- **A restart** after SIGKILL took 2 to 5.4 s with 100 million objects. It replays the unflushed writes and reads no manifests; after a write burst it has taken 10 s.
- **A LIST page** costs the index 0.3 ms, and 0.9 ms under a million common prefixes (`go test ./internal/index -run NONE -bench ListPage`). The first page behind a million fresh deletes takes 50 to 150 ms and starts a compaction, after which, about a second later, a page takes 0.3 ms.

etcd 3.4.16 on the same machines, with 3 members, records of the same size, 200,000 keys at the start and no TLS:

| Operations a second | etcd, one a call | etcd, 128 a transaction | photostore, 1 million objects |
|---|--:|--:|--:|
| Writes of random keys | 19,000 to 25,000 | 37,000 to 54,000 | 55,000 to 57,000 |
| Linearizable reads | 10,000 to 13,000 | 237,000 to 326,000 | 1,040,000 to 1,150,000 |

## Fleet

The [fleet test](../docs/fleet-test.md) ran on AMD EPYC virtual machines: 8 cores for a metadata node (`--cache-size 4GiB`) or a gateway, 4 for a generator, and 4 for
five data nodes (8 in the clusters of 100 and 1,000). The workload is 60 GETs to 8 PUTs on objects of 1 to 4 KiB with the default skew, every answer verified and none retried.
The grace period was 2 minutes. Each figure is one run. **The machines were slow and uneven:** a round trip took about 3 ms through a tunnel that uses their
cores, and the hypervisor took up to 2 cores from a machine, from different ones each minute.

**No answer was wrong, and nothing was lost. 68,000 and 136,000 requests a second were served without a failure, but not within the GET limit of 50 ms.**

| Data nodes / machines | Metadata nodes, gateways | Requests/s | Duration | Failed | GET p50 / p99 | PUT p99 | Limits | Bottleneck |
|---|---|--:|--:|--:|--:|--:|---|---|
| 15 / 3¹ | 3, 2 | 40,000 | 15 s | 0 | 13 / 42 ms | 66 ms | met² | The two gateways refuse requests at 56,000 |
| 100 / 20¹ | 5, 8 | 68,000 | 12 s | 0 | 19 / 78 ms | 116 ms | missed | Stolen CPU time; the gateways refuse requests from 84,000 |
| 285 / 57 | 5, 9 | 48,000 | 40 s | 0 | 17 / 47 ms | 83 ms | met | |
| 300 / 60 | 5, 9³ | 68,000 | 300 s | 0 | 19 / 64 ms | 113 ms | missed: 2.8% of GETs were late | The gateway with the most stolen CPU time |
| 285 / 57 | 5, 24 | 136,000 | 40 s | 0 | 30 / 108 ms | 184 ms | missed | The same, and probably the leader's packet rate |

¹ With 200,000 and 1 million preloaded objects, and before groups of five sent larger batches. The large cluster held 5 million at first and 14 million at the end.
² Runs at 12,000 and 32,000 missed them. ³ Chosen from 32 machines for little stolen time. Two earlier runs with other gateways were stopped at the same p99.

### Joins, faults and retirement at 68,000 requests a second

![Latency in each second through a join, five faults and a retirement](fleet-latency.svg)

One run on the large cluster, with 10 racks. The repair delay was 10 s for the power losses, and 10 minutes afterwards. A row lasts until the next event, and its times count from the event.

| Event | Failed | Seconds over a limit | Worst second's p99, GET / PUT | p99.9, GET / PUT | Outcome |
|---|--:|--:|--:|--:|---|
| None | 0 | 8 of 32 | 106 / 153 ms | 83 / 124 ms | |
| 30 nodes join 300 | 0 | 26 of 37 | 156 / 230 ms | 151 / 223 ms | Settled in 34 s. 7.5 GB copied: 9.2% of the bytes at the start, 8.9% of those at the end. Fullest node: 1.012 times the mean |
| None | 0 | 27 of 45 | 136 / 193 ms | 124 / 186 ms | |
| One machine loses power | 0 | 32 of 35 | 187 / 303 ms | 170 / 283 ms | 3 copies after 16 s |
| Two lose power, 0.6 s apart | 5,883⁴ | 40 of 40 | 175 / 287 ms | 167 / 260 ms | 3 copies after 18 s |
| One is frozen for 12 s | 0 | 25 of 25 | 140 / 219 ms | 150 / 220 ms | 3 copies after 13 s |
| A rack of 35 nodes is cut off for 15 s | 0 | 40 of 40 | 208 / 246 ms | 154 / 198 ms | 3 copies after 19 s |
| The metadata leader is killed, and restarted 10 s later | 216,231⁴ | 33 of 35 | 848 / 958 ms | 811 / 913 ms | No failure during the election; they began 4 s after the restart |
| 30 of 315 nodes retire | 0 | 28 of 28 | 182 / 598 ms | 182 / 541 ms | Retired in 26 s. 9.3% copied. Fullest node: 1.008 times the mean |

⁴ GETs refused with 503 by gateways whose overload target was below their usual latency. The [target now follows that latency](../docs/gateways.md). With that change, a second kill and restart
of the leader failed none of 3 million requests (worst second: 819 ms), but had no latency spike after the restart either. The double power loss was not repeated.

After these runs, all 13,784,460 acknowledged objects were read back. `fsck` counted the same number, and no dangling, under-replicated, orphaned or corrupt copy, in 132 s.

### 1,000 data nodes

20 machines, 5 metadata nodes, 4 gateways, 400,000 preloaded objects, and 18,000 requests a second for 120 s. No request failed, and every object was read back.
Idle, a data node took 0.3% of a core and 25 MB, and the leader 35% of a core.

| Event | Seconds over a limit | Worst second's p99, GET / PUT | Outcome |
|---|--:|--:|---|
| 48 nodes return after their repair | 6 of 20 | 66 / 113 ms | Still moving at the next event |
| 40 nodes join 960 | 2 of 32 | 51 / 108 ms | Settled in 12 s |
| A machine with 50 nodes loses power | 11 of 44 | 94 / 819 ms | 3 copies after 19 s, with a repair delay of 10 s |
| The metadata leader is killed | 5 of 24 | 680 / 840 ms | No node was declared down |

### Photos of 2 MB

Three data nodes on three machines, and two gateways without a cache, in a closed loop for 15 s. Plain HTTP between two of these machines reached 96 MB/s.

| Operation | Total | For each data node | For each gateway | Gateway CPU for each photo |
|---|--:|--:|--:|--:|
| PUT, 16 clients | 96 MB/s | 96 MB/s | 48 MB/s in, 144 MB/s out | about 21 ms |
| GET, 32 clients | 145 MB/s | 48 MB/s | 73 MB/s each way | about 8 ms |
