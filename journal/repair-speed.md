# The speed of a repair on hard disks

## Problem

With clients at half of the highest rate, a repair should use 70% of the disks' idle time, or about 25 MB/s a node, within the latency limits.
With [one queue for each disk](disk-queue.md) it reached 13 to 14 MB/s, and the GET p99 was over 50 ms in two runs of three. That entry blames one seek for each
blob, and says that only a layout by partition could save it. Both claims were incomplete. `scripts/bench-repair.sh` showed that the repair used only 55% of the
idle time, and that a receiver spent half of each step waiting for its writes.

Unless stated, a figure is one run at 225 requests/s, with one of six emulated disks lost, on a virtual machine with 8 cores. Such runs vary by about 1 MB/s,
3 ms of GET p99 and 10 ms of PUT p99. [The summary](#summary-of-the-runs-on-hard-disks) has the final figures.

All changes together, in alternating runs. The host of the machine with 8 cores was slow at times.

| Build | MB/s | Share of the idle time | GET p99 | PUT p99 |
|---|--:|--:|--:|--:|
| Before (4b5abb5), 32 cores | 14.6, 14.2, 14.9 | 69, 68, 74% | 57, 56, 55 | 242, 252, 266 |
| After (7763b9e), 32 cores | 18.6, 17.6, 19.7 | 84, 85, 85% | 42, 41, 41 | 203, 214, 208 |
| Before, 8 cores | 9.2, 13.8, 12.0 | 55, 49, 38% | 66, 60, 63 | 256, 244, 260 |
| After, 8 cores | 17.3, 15.0, 13.7 | 78, 69, 64% | 43, 49, 55 | 208, 222, 230 |

## When copies are written

| Design | MB/s | GET p99 | PUT p99 | Verdict |
|---|--:|--:|--:|---|
| Copies get a share of each commit (4b5abb5) | 11.4 | 55 | 259 | Deleted |
| The same with the runs of the next section, on a shared machine | 13.6, 14.3 | 56, 62 | 247, 270 | The writes are the limit |
| Twice that share, on a shared machine | 20.2 | 74 | 254 | Not committed |
| Twice that share, in pieces of 16 ms with reads between them | 15.5 | 50 | 295 | Not committed |
| Three times that share, in such pieces | 17.6 | 49 | 356 | Not committed |
| Pieces are written while the commit waits for further writes (f78de3c) | 19.3, 18.6 | 46, 45 | 214, 217 | Kept |

A copy inside a commit delays either the reads or the commit. Before the commit it delays neither, and it still costs no flush. A discrete-event model, whose code
was not kept, gave this design 23 MB/s at 42 and 224 ms. In that model, pieces of 8 ms gained 3 ms and cost 15% of the speed.

Two faults of the queue appeared only on a disk that is never idle:

| Fault | GET p99 with it | Without it |
|---|--:|--:|
| A class that was far above its floor still became due, and overtook reads (f78de3c) | 50 | 46 |
| Writes that waited for further ones counted as queue time, and sent reads to longer queues (05138cf) | 47, 47, 49 | 42, 46, 45 |
| The same at 450 requests/s without a repair | 51, 51 | 45, 46 |

## Fewer seeks

A sweep of the source in disk order was not built. A lost disk of the target fleet shares about one of a source's 211 partitions, so the gaps are far longer than
a seek. It would gain only in a cluster of a few disks.

A gateway is free to choose a blob's partition, however. It now sends small blobs to the partition of the next large one (99a22f6), and they arrive and lie together.
The blobs of such a run share four bytes of their IDs, so they also stay together in a fetch and on the next owner. A source reads each run with one operation (ec54d1f).

| Variant | Blobs for each read | MB/s |
|---|--:|--:|
| No runs | 1.0 | 14.8 |
| Runs up to a third of the largest recent blob | 1.5 | 17.6 |
| The same, and a commit keeps the blobs of a run together (kept) | 1.8 | 19.3, 18.6 |
| Runs up to the whole size of that blob | 2.1 | 19.4, 18.3 |
| In a later build: as kept | 1.4 | 18.7, 16.7 |
| In that build, a run also stays with busy owners (not committed) | 1.5 | 17.6, 16.5, 17.4 |

A run of the photo feed should have over three blobs. The benchmark's preload saturates the cluster, and its transfers overtake each other. Two slower preloads
gave no faster repair, and I did not find out why the later build's runs are shorter.

Blobs of one size form no runs, because runs would multiply the variance of the nodes' bytes. A library of thumbnails alone therefore still needs a seek for each blob,
and so does one that an earlier release wrote, until it has moved once. Runs did not change the clients' latency at 880 requests/s with flash (38 and 175 ms, against 37 and 181).

A receiver binds each fetch to the source with the fewest in flight (1558a1a). That replaced a fixed rotation, which cut runs apart, and was not measured alone.
Twice as many bytes in flight gained 4%, and write pieces of twice the size nothing.

## Where the rest goes

A trace of the five surviving disks, at 16.8 MB/s:

| Work | Share of the time |
|---|--:|
| Seeks of all reads | 36% |
| Transfer of the clients' reads and writes | 11% |
| Transfer of the repair's reads and writes | 23% |
| Seeks of all writes | 10% |
| Flushes and the XFS journal | 10% |
| Idle, nearly all while the kernel passes a request to the emulator | 10% |

The nodes' own queues were 94 to 99% busy. Five disks have about 40% of their time left beside the clients, and 25 MB/s would need 33% for its transfers alone, since each
node reads as much as it writes. That leaves 7% for the seeks and for the emulator's own delay, which alone is 7 to 10%.
A node that joins only writes, and receives about 60 MB/s.

## The reordering profile and capped disks

The reordering profile's seeks take 11.5 ms, and the GET p99 during a repair is 50 to 56 ms. On disks with a cap on their operations, it is about 80 ms.
The likely cause there is that the cap's token bucket runs empty, since an operation otherwise takes under a millisecond. Release 0.2.0 has the same p99 at a quarter of the speed.
The queue cannot see such a cap before it is reached. Spacing background operations after each stall might help, and was not tried.

| Attempt on the reordering profile, at 175 requests/s | MB/s | GET p99 | Verdict |
|---|--:|--:|---|
| As shipped | 14.1 to 16.2 | 50 to 56 | |
| Reads that bridge shorter gaps, and exceed their limit less | 14.5 | 52 | Not committed |
| Background work keeps only its floor while over 1 in 150 reads takes 45 ms | 5.0, 4.7 | 52, 51 | Not committed. It also cost the simple profile 10% |

Even the floor misses the limit, so the loss itself is most of the cause: half of the partitions then have two replicas to choose from instead of three.

## Behind a flash cache

These disks are busy with the clients' writes. At 880 requests/s with 10% flash, the loss of a node alone raised the PUT p99 from 175 to 239 ms.

| During the repair | PUT p99, ms |
|---|--:|
| Commits wait for copies as they do without flash (f78de3c, undone in 139fe88) | 330, 387 |
| Commits do not wait | 258, 231, 279 |
| No copy joins a long commit, and none starts between two of them (7f1d6fb) | 200, 210, 219 |

The last step fixed an accident: the disk looked idle for the microseconds between two commits, and a repair read of 20 ms started each time.
In a later hour, when the host was visibly slower, the same design gave 270 and 221 ms.

At 440 requests/s with 4% flash, commits without a pause take 58% of the time, and a repair gets 9.3, 12.5 and 11.4 MB/s. Letting them wait for half of the usual goal
gave 14.6, 12.4 and 11.9 MB/s, which is within the noise. That variant was not committed.

A blob's preferred reader used to be chosen among all owners, also one that was down or still copying. It is now chosen among the live and confirmed ones, and
a receiver offers its cache the blobs for which it will be preferred (18186de). With 1,500 photos the offers gained nothing, because misses fill so small a cache in seconds.
With 15,000 photos of a tenth of the size, 4 and 5% of the GETs missed during a join, against 7 and 8% without the offers.

## Other checks

- With photos of 2 MB alone at 50 requests/s, each node received 18 to 29 MB/s in two runs, against 3 to 5 in release 0.2.0. The status named the dead node, and blamed no source.
- A scrub that was due at 15 MB/s or more read 14 MB/s a disk at 225 requests/s, and 12 MB/s at 450. The GET p99 was 55 and 56 ms, in the hour in which the host was slow.
- Clusters in which half of the data nodes and gateways ran release 0.1.0 or 0.2.0 repaired a lost node, and `fsck --deep` was clean.

## Speed on hard disks

These figures come from `scripts/bench-repair.sh loss --rate 225` and its other events, on six [emulated hard disks](../docs/bench.md#emulated-hard-disks) with the photo feed and no memory caches.
Unless a row says otherwise, it has three runs of 14 to 22 s on virtual machines with 8 AMD EPYC cores. No request failed. The emulator wastes about a fifth of the idle time.
A repair is slower if all blobs are small, because each then needs its own seek.

| Event | Requests/s | MB/s to each receiver | Share of the idle time | GET p99, ms | PUT p99, ms |
|---|--:|--:|--:|--:|--:|
| A node is lost, on a machine with 32 cores | 225 | 18 to 20 | 84 to 85% | 41 to 42 | 203 to 214 |
| A node is lost (six runs, the worst on a slow host) | 225 | 14 to 17 | 64 to 81% | 43 to 55 | 208 to 230 |
| A node is lost, at half of the highest rate of five disks | 188 | 20 | 77 to 84% | 42 to 48 | 201 to 218 |
| A node is lost beside a scrub and the compaction of churned segments, while the disks go from 73 to 82% full (`CHURN=1`) | 225 | 14 | 79 to 80% | 45 to 47 | 212 to 219 |
| A node is lost, with the reordering profile (four runs) | 175 | 14 to 16 | 82 to 84% | 50 to 56 | 221 to 249 |
| A node is lost, with hardly any clients (one run) | 5 | 31 | 83% | 47 | 160 |
| A node retires (four runs, the worst on a slow host) | 225 | 13 to 20 | 60 to 82% | 41 to 61 | 207 to 259 |
| A node joins | 225 | 59 to 68 | 80 to 81% | 35 to 37 | 172 to 187 |

Behind a [flash cache](../docs/flash.md), the clients' writes keep the disks busy and leave less time for copies. The first three rows include the event itself.

| Event | Flash | Requests/s | MB/s to each receiver | GET p99, ms | PUT p99, ms |
|---|--:|--:|--:|--:|--:|
| A node is lost, on a machine with 32 cores | 10% | 880 | About 6 | 37 to 39 | 183 to 214 |
| A node joins | 10% | 880 | 25 to 33 | 35 to 41 | 152 to 161 |
| A node is killed, and restarts after 3 s | 10% | 880 | | 40 to 43 | 187 to 218 |
| A node is lost | 4% | 440 | 9 to 13 | 41 to 50 | 176 to 184 |
| One of three racks is lost (two runs) | 10% | 440 | About 7 | 43 to 47 | 172 to 226 |

With 8 cores, two of eight runs of the first row had a PUT p99 above the limit of 250 ms: 270 and 291 ms, on a slow host.
Flash of 10% serves 97% of the GETs, and 86% after the loss of a rack, so each remaining disk then gets seven times as many reads.

## Summary of the runs on hard disks

`scripts/bench-repair.sh loss --rate 225` measures a repair on six [emulated hard disks](../docs/bench.md), beside the photo feed and without memory caches.
Each row has at least three runs, in which no request failed. The first and fourth rows used 32 cores, and the others 8.

| Event | Flash | Requests/s | MB/s to each receiver | GET p99, ms | PUT p99, ms |
|---|--:|--:|--:|--:|--:|
| A node is lost | None | 225 | 18 to 20 | 41 to 42 | 203 to 214 |
| A node retires | None | 225 | 13 to 20 | 41 to 61 | 207 to 259 |
| A node joins | None | 225 | 59 to 68 | 35 to 37 | 172 to 187 |
| A node is lost | 10% | 880 | About 6 | 37 to 39 | 183 to 214 |
| A node joins | 10% | 880 | 25 to 33 | 35 to 41 | 152 to 161 |
| A node is lost | 4% | 440 | 9 to 13 | 41 to 50 | 176 to 184 |

With hardly any clients, one run repaired 31 MB/s to each receiver. A repair is slower if all blobs are small, because each then needs its own seek.
On a slow host with 8 cores, the p99 during the loss of a node reached 55 ms for GETs and 291 ms for PUTs.
