# Uploads on the SSD first

## Problem

With a flash cache, six emulated hard disks missed the PUT limit long before they were busy. A commit costs two seeks and two flushes, or 21 ms,
and a PUT waits for the running commit and its own on the slowest of three disks. At 1,200 requests/s with 30% of the reads uniform over old photos,
the PUT p50 was 186 ms and its p99 434 ms, the GET p99 was 66 ms, and flushes and the file system's journal took 16% of the disks' time.
[Earlier work](hard-disk-commits.md) had found that no order of the same operations removes this.

## The roofline

At 1,700 requests/s, 197 PUTs a second write 64 MB/s to each disk. That is 43% of its time at 150 MB/s. The misses of a cache of 1% take 33%.
Pieces of 40 ms add a seek of 7%, and the progress file and the erasure 3%. The emulator leaves about 8% idle between requests. That leaves 6% for
the fsyncs, each of which takes 15 ms, so at most four a second fit. Each then covers 16 MB or more, and the log must hold those bytes and the fluctuations.

The size of the log thus follows the rate, and the size of the cache the stored bytes. On a disk of 16 TB, the default log is 0.3% of an SSD share of 2%.
In the benchmark, whose disks hold 6 to 10 GB, it is half of that share.

A burst of five times the uploads at 70% of that rate brings 220 MB/s to each disk, which is beyond its transfer rate. Ten seconds need over 1 GB of log.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a logged blob is listed | In the disk's catalog, with a segment number that names a file of the log. Digests, confirmations, `fsck` and repair need no change | A second table would have to be merged into every listing, in step with the move |
| Where it is read from | The SSD. The copy to the disk is read back too, which verifies the log all the time | Keeping the backlog in memory would bound it by `--memory`, and the log would be read only after a crash |
| Layout | Preallocated files that are written once and removed. Removal is the erasure, and a start needs no head or tail | A ring saves the journal write, about 0.6 ms on the emulated SSD. It needs a second pass of zeros for the erasure, and stale records that a start must tell from new ones |
| Format | The records of a segment, with its fuzzed scanner | |
| A deletion of a logged blob | It is not recorded. After a crash the blob may return, as after a rollback, and the new incarnation deletes it again. `check-erased` waits for the files' removal | A deletion file on the SSD |
| A fault while the node is down | Nothing new: the new incarnation compares every partition | |
| A fault while it runs | An unreadable record is flagged as corrupt. The report of a loss revokes the confirmation and the acknowledgements in flight | A new incarnation would revoke all partitions of twelve disks for a few blobs |
| A commit that takes over 80 ms | Its writes go to the disk. They were copied into the log's own buffer, so a hung write holds no caller's memory | |
| A start without a usable SSD | The node runs without it, and leaves it unchanged | Refusing, as before, takes twelve disks down with one SSD |

**A gap in the first sketch.** It let every node use its log. On a cluster with fewer hosts than replicas, one SSD would then hold two or three copies, and a
single device could lose an acknowledged photo. Only the gateway knows the owners that the index will check, so it sets a flag for an owner that is alone on its
host. It never sets it for the segments and checkpoints of the recovery log, which must outlive the frames on the same SSDs.

Blobs are sorted by run within a piece, as within a commit before. Sorting a longer window by partition was not built: a second of uploads has about one run for each partition.

## When to write

A discrete-event model had six disks, ideal redirects, 1,700 requests/s, 13.5% misses and a log of 36 MB. Its code was not kept. "Overflow" is the share of the replicas that found the log full.

| Piece | Reads overtake a piece for 30 ms, and it counts in their queue time | For 30 ms, not counted | Always, counted | Always, not counted | Disks busy, and overflow, in the last case |
|---|--:|--:|--:|--:|--:|
| 16 ms | GET p99 43 ms | 40 | 42 | 36 | 95%, 25% |
| 32 ms | 57 | 59 | 50 | **40** | 90%, 6% |
| 48 ms | 77 | 78 | 59 | 45 | 87%, 5% |
| 64 ms | 91 | 91 | 69 | 50 | 87%, 4% |

The first version (eb068cbb) was the top left cell, because it reused the class of commits. Long pieces are harmless only if reads always overtake them and are not redirected
by a piece that has not started. Pieces of 8 or 16 ms that continue without a seek, with a penalty in the queue time of a disk that is writing, had a p99 of 34 to 43 ms and an
overflow of 7 to 18%, and were not built.

With 12.5% misses and 38 MB, a further option adds a share of the backlog's transfer time to the queue time, once the log is half full. Reads then go to the disks
with emptier logs, so that six logs absorb the fluctuations of one.

| Share | 0 | 0.2 | 0.5 |
|---|--:|--:|--:|
| Overflow | 3.7% | 1.1% | 0.7% |
| GET p99, ms | 36 | 37 | 40 |

A third was chosen (86a8053f). An earlier fsync in a nearly full log changed nothing.

## Results

`SCENARIO=ssd scripts/bench-hard-disks.sh`, and `ssd-cold` where noted. The servers had 8 cores, and the generator and the emulators 4, on a shared machine. These are single runs of 15 to 35 s,
so they show which settings pass and are no comparison of close ones. Cache and log together have 2% of the stored bytes unless noted. Latencies are in ms.

| Version | Requests/s | Cache + log, MiB | GETs from flash | Disks busy | GET p99 | PUT p50 | PUT p99 | Within the limits |
|---|--:|---|--:|--:|--:|--:|--:|---|
| Pieces of 16 ms as commits | 1,200 | 61 + 48 | 87% | 72% | 44 | 23 | 87 | Yes |
| The same, cold | 1,200 | 18 + 32 | 68% | 93% | 2,458 | 287 | 2,073 | No |
| Pieces of 28 ms that yield, cold | 1,200 | 63 + 48 | 82% | 77% | 40 | 17 | 69 | Yes |
| The same, not cold | 1,500 | 67 + 48 | 88% | 83% | 38 | 15 | 119 | Yes |
| The same, with an fsync at 45% of the log instead of 35% | 1,500 | 59 + 56 | 87% | 87% | 46 | 19 | 279 | No |
| Pieces of 28 ms that yield | 1,700 | 66 + 48 | 88% | 92% | 96 | 393 | 676 | No |
| The same, with the log beyond the 2% | 1,700 | 116 + 256 | 92% | 77% | 36 | 18 | 80 | Yes |
| Shipped: 32 ms, and the backlog in the queue time | 1,700 | 69 + 48 | 90% | 92% | 1,778 | 432 | 2,343 | No |
| Shipped, `PHOTOS=7000` | 1,700 | 94 + 96 | 88% | 89% | 46 | 15 | 77 | Yes |
| Shipped | 1,200 | 63 + 48 | 88% | 66% | 39 | 22 | 83 | Yes |
| Shipped | 1,600 | 68 + 48 | 88% | 90% | 88 | 274 | 770 | No |
| Shipped, `ssd+repair` | 1,190 | 66 + 48 | 79% | 86% at most | 96 | 61 | 1,671 | No |
| The same, with the log beyond the 2%, at a load average of 200 | 1,190 | 114 + 256 | 81% | 80% at most | 54 | 26 | 93 | No |
| Shipped, `ssd+burst`, `PHOTOS=3000`, with 1,500 MiB beyond the 2% | 1,190 | 44 + 1,548 | 85% | 84% | 45 | 32 | 1,393 | No |

The PUT p99 was never below 69 ms, against a goal of 50 ms at 1,200 requests/s. In the same runs a DELETE, which writes no blob, had a p99 of 27 to 35 ms. In the trace of one SSD
during the repair, no series of requests between two flushes or pauses exceeded 9 ms, so the frames do not wait that long behind photos. The burst sends 1.3 GB/s of replicas
through those 12 cores. CPU time is the suspected cause of both misses, and was not confirmed.

A log of 48 MiB leaves 36 MiB for uploads, and needs five fsyncs a second at 1,700 requests/s. That exceeds the roofline, and most writes then bypass the log. Gateways hedge some
of those, which added 6% to the written bytes in the run at 45%. The emulator runs do not resolve the gain of the backlog in the queue time. Only the model shows it.

[A full upload log](full-upload-log.md) supersedes these figures, the bypass of a full log and the constants above.

## Not built

- **Filling the cache when a blob leaves the log,** instead of when it arrives. It would extend the cache by about 0.3 s of uploads, which matters only at the benchmark's scale.
- **Writing the disk from the buffer that read the log,** without a copy. The trace shows at most 0.4% of the disk's time in that gap.

## When a write bypasses the log, and what follows each fault

While the log is full, uploads wait for the hard disk to free space, and reads keep their latency. The default size holds five seconds of a hard disk's transfer rate.
Beside reads, a disk writes about 90 MB/s. To absorb a faster burst, `--log-size` needs the burst's excess bytes, 256 MiB for the recovery log and about 100 MB more.

A write goes straight to the hard disk when the SSD fails or takes longer than 80 ms, when the log is a minute behind, and when a full log has freed nothing for a second.

Every uploaded byte is written to the SSD once, which `--flash-write-limit` does not count. A file of the log is removed within six seconds after the disk has
its blobs, and [`check-erased`](../docs/deletes.md) waits for that.

| Situation | What happens, and what you do |
|---|---|
| You add, change or remove `--log-dir` | The next start moves the uploads to the disk, and the recovery log to its new place. The former directory must be readable and writable, or absent |
| You replace a working SSD | Stop its nodes, which empties their upload logs. Then replace it and start them |
| Other files fill the SSD, or it is slow | Uploads go to the hard disks, and return to the SSD by themselves |
| The SSD fails or hangs | The status names its nodes, which keep serving. The uploads that they cannot read are copied from other replicas, and their part of the recovery log [continues on the hard disks](tail-file.md#when-the-ssd-fails). Restart the nodes when the SSD is replaced |
| The directory was emptied or rolled back, or its files are damaged | The node copies the uploads that it lacks from other replicas. It starts a new recovery log file, which counts as another log node's |
| At a start, the directory is unreadable or hangs for 30 s, or `/etc/fstab` lists an SSD that is not mounted | The node runs without it and leaves it unchanged. Once a leader serves, it starts a new recovery log file on its hard disk. `check-erased` fails until the SSD is back or replaced, and the node is restarted |
| At a start, a part of an upload file is unreadable | The node keeps that file, which may hold a last copy, and sends new uploads to the hard disk. `check-erased` fails until [every partition has all its copies](bugs/unreadable-page-stops-the-upload-log.md), and the node removes the file |
| The directory belongs to another disk | The node refuses to start. After replacing a hard disk, empty its log directory, which may still hold photos |
