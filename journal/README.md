# Design decisions

Each entry states a problem, the options with their measurements, and the wrong guesses. An entry describes the code of its
commit; the [manual](../docs) describes today's. "The main job" is the benchmark of 60 GETs to 8 PUTs with skewed keys.

Source paths are below `internal/`, except those of tests and scripts. A dash under "Gain by itself" means that the decision was
not made for speed, and one under "Source" that the code no longer exists.

## Consensus and commits

| Decision | Verdict | Gain by itself | Source | Commit |
|---|---|---|---|---|
| [The Raft driver](raft-driver.md) | A core without goroutines packs proposals. | Packing gives 51,100 to 74,300 proposals/s against 18,200 to 29,000. | `meta/consensus/replica/proposals.go` | 90090e1 |
| [Leader failover](leader-failover.md) | The driver has its own adaptive timer. | A frozen leader is replaced in about 0.3 s instead of 0.7 s. | `meta/consensus/replica/election.go` | 971e546 |
| [Empty and old disks](raft-recovery.md) | Committed entries bind every vote. | - | `meta/consensus/replica/recovery.go` | 90090e1 |
| [Forked logs](forked-logs.md) | Terms are random, and a fork fences both sides. | - | `meta/consensus/replica/fork.go` | 971e546 |
| [Snapshots](raft-snapshots.md) | The receiver pulls a checkpoint. | - | `meta/consensus/replica/snapshot.go` | 90090e1 |
| [Quorum reads](quorum-reads.md) | A majority confirms each lookup. | A GET takes 3.46 round trips instead of 5.15. | `cluster/quorumread` | 8a83949 |
| [ReadIndex beside the fetch](quorum-reads.md#two-designs) | Rejected. | A GET took 4.2 round trips against 3.3. | - | ac76997 |
| [Batches in the metadata client](metadata-client.md) | One batch is in flight, and another if it is late or full. | Lookups reach 642,000/s against 51,700. | `cluster/metaclient/batcher.go` | 61398e8 |
| [I6 behind a proxy](delayed-mutations.md) | A delayed command keeps its old log index. [Arrival times](arrival-times.md) supersede its conflicts between gateways. | - | `cluster/metaclient/commit_delay.go` | 4f30d8f |
| [A paused gateway](pause-detection.md) | Superseded by [arrival times](arrival-times.md). It refuses the mutations that waited for it only in format 1. | - | `gateway/pause.go` | 6808721 |
| [Raising the format](format-upgrade.md) | The leader raises it once no older process calls. | - | `meta/metanode/upgrade.go` | d2931b7 |
| [Arrival times decide the conflicts of I6](arrival-times.md) | Kept | 503 for one key through 12 gateways: 58 of 738 to 0 of 3,613 (one run) | `cluster/arrivals/table.go` | 58faec3 |
| [A large write that a later one overtakes](backdated-writes.md) | It is backdated unless a request has seen its absence. | 503 for an overtaken copy: 12 of 12 to 0 of 12 | `meta/index/apply/backdating.go` | 1ed6799 |
| [A member whose index differs](divergent-member.md) | Kept | - | `meta/consensus/replica/checksum.go` | b5ba4b7, b248cf6 |
| [Pacing, measured alone](pacing-alone.md) | Kept | +10% in a closed loop (12 of 12 pairs); highest open-loop rate unresolved | `cluster/metaclient/pacing.go` | 17cd21c |

## The index

| Decision | Verdict | Gain by itself | Source | Commit |
|---|---|---|---|---|
| [Layout](index-layout.md) | Current and older versions have separate tables. | - | `meta/index/rows` | a213380 |
| [Row cache and prefetch](index-throughput.md) | Kept. | They give 46% more lookups and 64% more commits. | `meta/index` | 49e5524 |
| [The serial path of a commit](apply-path.md) | A digest is written once in a generation. | A commit takes 45 µs of CPU instead of 56. | `meta/index/apply` | 93cb2c1 |
| [Parallel insertion](apply-path.md#further-approaches) | Rejected. | It cost a fifth more CPU. | - | The code was not kept. |
| [An index beyond memory](index-beyond-memory.md) | A filter of all keys stays in memory. | A commit takes 30 µs of CPU instead of 38. | `meta/index/cache_keys.go` | c39ec67 |
| [Bounded commands](index-bounds.md) | Each batch has a budget of work. | Deleting 100,000 versions takes 10 s; 23,000 took 64 s. | `meta/index/apply` | ca7ed9c |
| [Erasing deleted keys](index-erasure.md) | A daily pass compacts the key space in chunks. | - | `base/pebblewipe` | 4f30d8f |
| [Public IDs](public-ids.md) | An ID is one AES block of a counter. | - | `cluster/model/public_id.go` | 4f30d8f |
| [Cold starts](index-cold-starts.md) | The key filter is stored. | A start saves a scan of 105 to 130 s. | `meta/index` | 3e88986 |
| [Listing gaps](listing-gaps.md) | Deleted. | A page took 1 ms instead of 47, but only for seconds after a mass deletion. | - | b5a966c, deleted in 286e7c8 |
| [The lifecycle scan](lifecycle-scan.md) | A step reads 20,000 versions. | By calculation, two billion versions take 3.5 hours instead of 28. | `meta/index/maintenance` | ca7ed9c |
| [Separating the replicated rules from the storage](index-packages.md) | Kept | None; it isolates the rules | `meta/index/apply/transaction.go` | 2edc475 |
| [Background segment commits, decoded-batch cache, adaptive readers](index-packages.md#deleted-mechanisms) | Deleted. The cache [returned](lookup-and-batch-decoding.md) | None, noise, unmeasured | - | 286e7c8 |
| [Write buffer for index tables](index-packages.md#deleted-mechanisms) | Deleted | Under 3.5% of a member's CPU | - | 0ea368a, 286e7c8 |
| [Pacing of the heap's growth](index-packages.md#deleted-mechanisms) | Deleted | None since the heap limit | - | 8131284 |
| [Sorted writes instead of an indexed batch](sorted-writes.md) | Kept | 28% more commits a second | `meta/index/storage_writes.go` | 5aec0a3 |
| [The memory of a metadata node with cgo](metadata-memory-with-cgo.md) | Kept | 1,122 to 762 MiB at `--memory 1GiB` | `meta/metanode/memory_cgo.go` | 8131284, 49bca2d |
| [Copying the index to a new member](snapshot-transfer.md) | Kept | 17.7 to 2.9 s for 1.46 GB | `meta/consensus/checkpoint/window.go` | 44ce95c, d5a506a |
| [A share of the lookups for each member](lookup-shares.md) | Kept | Lookup p99 41 to 24 ms; commit p99 58 to 77 ms | `cluster/quorumread/shares.go` | cc49ae2 |
| [Less log in flight for a lagging member](catch-up-window.md) | Kept, after a first test had rejected it | The worst second of commits is 66 to 80 ms instead of 236 to 618 | `meta/consensus/replica/core.go` | a4c9e4e |
| [Reading rows straight from the table files](table-reads.md) | Kept | The lookup p99 is 13 ms instead of 19 | `meta/index/tableread` | acfb403 |
| [Direct I/O for lookups, and less read-ahead](table-reads.md#rejected) | Rejected | A tenth of a member's CPU time | - | The code was not kept. |
| [Blob rows from the table files](table-reads.md#a-wrong-guess-blob-rows) | Reverted | None | - | 67aa641, 3e812ef |
| [A follower as the snapshot's source](snapshot-transfer.md#a-follower-as-the-source) | Kept | Not measured by itself | `meta/consensus/replica/snapshot_source.go` | ab3add1 |
| [Slowing the leader for its followers](follower-backpressure.md) | Kept | - | `meta/consensus/replica/backpressure.go` | 4e7877c |
| [More goroutines and larger memtables for Apply](apply-path.md#with-table-reads) | Rejected | Within the noise | - | The code was not kept. |
| [Huge pages and the heap limit](huge-pages-and-the-heap-limit.md) | Three quarters of a metadata node's memory are advised | - | `cmd/photostore/roles.go` | 1ca3ef3 |
| [Keeping every table of a large index open](open-index-tables.md) | Kept | 3.06 to 0.80 file reads for a lookup, in a scale model of 1.4 TB | `meta/index/storage_options.go` | c938e8c |

## Placement and repair

| Decision | Verdict | Gain by itself | Source | Commit |
|---|---|---|---|---|
| [The planner](placement-planner.md) | Equal partitions are planned. | The fullest of 330 nodes has 1.0004 times the mean share, against 1.053 with 1,024 tokens. | `meta/planner` | d424eda |
| [The controller](controller.md) | The map enforces safety, and the controller only proposes. | - | `meta/controller` | 7435ddc |
| [Counting copies](safety-from-evidence.md) | Each holder has a range of epochs. | - | `cluster/ring` | a64e5e5 |
| [The reconcile loop](reconcile-loop.md) | One loop copies and deletes, each from a fresh view. | - | `data/reconcile` | 8bd6b39 |
| [Background bandwidth](background-bandwidth.md) | Copies use a small send buffer. | A repair made 35 MB/s a node against 17, in one run. | `cluster/rpc` | 31be94d |
| [Pausing copies by `SIOCOUTQ`](background-bandwidth.md#options) | Rejected. | Joins were slower. | - | The code was not kept. |
| [Node directories](node-directories.md) | Only an empty directory on a mounted disk becomes a node. | - | `base/nodedir` | ae4757f |
| [Even bytes: moves with hysteresis](even-bytes.md) | Kept; supersedes equal vnode counts in placement-planner.md | Mixed disks: 0.15 to 1.89 times the share became 0.995 to 1.005 | `meta/planner/bytes.go` | 61eec28 |
| [Even bytes: steering of new blobs](even-bytes.md) | Kept | Simulated: 10 TB of copies become 0 without churn; none with churn | `meta/planner/steering.go` | 61eec28 |
| [Deleting moved blobs without the grace period](even-bytes.md#with-default-flags) | An indexed blob needs no floor. | - | `data/reconcile/scan.go` | 371d49b |
| [Repairs while disks join](repair-during-joins.md) | Kept | Mean time without the third copy: 175 to 71 minutes in five simulated years | `meta/planner/bytes.go` | 3c19100 |
| [A killed data node's delayed heartbeat](delayed-heartbeats.md) | Kept | A restart makes one incarnation instead of three | `meta/controller/failure_detector.go` | 940a6fe |
| [A status that says what clients see](status-for-clients.md) | Kept | - | `meta/controller/results.go` | f083c22 |

## Data nodes

| Decision | Verdict | Gain by itself | Source | Commit |
|---|---|---|---|---|
| [The blob catalog](blob-index.md) | Each partition has a sorted array. | The other options were not built. | `data/catalog` | 445b728 |
| [Segment writes](segment-writes.md) | Small records overwrite zeros, and large ones use direct I/O. | Small writes double, and large ones take 5.6 times less CPU. | `data/blobstore` | 445b728 |
| [Returning space](space-reclamation.md) | Large records become holes, and small ones are compacted. | Holes free photos ten times as fast as copying. | `data/blobstore/compact.go` | 445b728 |
| [Verifying the medium](medium-reads.md) | The scrub and the scan bypass the page cache. | - | `base/uncached` | 60526a7 |
| [Memory](data-node-memory.md) | Each queue has a share of one budget. | The peak is about 220 MiB instead of 1,000. | `data/datanode/memory.go` | 7dd7f3a |
| [The read path](read-path.md) | Cached blobs leave with `sendfile`. | Large GETs doubled, together with changes to the sockets. | `data/datanode` | b7eda6b |
| [Cold reads](cold-reads.md) | A first miss is read directly. | GET p99 fell from 420 to 78 ms, together with huge pages. | `data/blobstore/cache_admission.go` | b43e69a |
| [Raw `preadv2`](cpu-behind-the-gateway.md#changes-within-a-process) | Reverted. | It saved 1 to 2% of a data node's CPU. | - | 4b70f2a |
| [`entersyscallblock`](cpu-behind-the-gateway.md#changes-within-a-process) | Rejected. | It gained nothing. | - | The code was not kept. |
| [The interval between commits](commit-spacing.md) | The longer interval for a busy store was deleted, and then [restored](small-gains-add-up.md). | It saved CPU only above 5,000 writes/s on one node. | `data/blobstore` | 445b728, 0009029 |
| [Erasing records](record-erasure.md) | Small records are overwritten with zeros. | - | `data/blobstore/erase.go` | - |
| [One queue for each disk](disk-queue.md) | Kept | At 457 requests/s on emulated disks, GET p99 97 to 50 ms and PUT p99 481 to 249 ms | `data/diskqueue/scheduler.go` | 7290ba2 |
| [Commits cut into pieces](disk-queue.md) | Deleted | PUT p99 359 against 227 ms in a model | `data/blobstore/writer.go` | 7290ba2, deleted in 660776a |
| [Wider read window under a backlog](disk-queue.md) | Kept | 477 to 605 requests/s on reordering disks, one run | `data/diskqueue/scheduler.go` | 5191478 |
| [Background work paced by fixed latencies](reconcile-loop.md) | Deleted; see disk-queue.md | Held a repair on hard disks at 3 to 5 MB/s | - | deleted in 7290ba2 |
| [Progress file and batched erasure](disk-flushes.md) | Kept | Together, 2.1 to 1.9 flushes a PUT; the file alone, GET p99 44 to 39 ms in a model | `data/blobstore/progress.go` | a7c5fcd |
| [Erasing a retired disk](retired-disks.md) | Kept. A view of the retirement replaces the floor | Object names left on the disk: 226 to 0 | `data/reconcile/retirement.go` | d629157 |
| [Earlier compaction when space is low](space-reclamation.md) | Kept | 7% failed PUTs to none at 79% live data | `data/blobstore/space.go` | 7290ba2 |
| [Compaction beside a long erasure, in long steps](compaction-on-hard-disks.md) | Kept | On hard disks with 79% live data, 22% failed PUTs to none | `data/datanode/maintainer.go` | 8d89009, 9e7c3d9 |
| [Copies written before their commit is due](repair-speed.md) | Kept | With the runs below, a repair goes from 14.6 to 18.6 MB/s, and the GET p99 from 56 to 41 ms | `data/blobstore/commit.go` | f78de3c |
| [A share of each commit for copies](repair-speed.md) | Deleted | A large share took the PUT p99 to 356 ms | - | deleted in f78de3c |
| [Small blobs in the partition of the next large one](repair-speed.md) | Kept | A repair goes from 14.8 to 19 MB/s | `gateway/dataclient/partition_run.go` | 99a22f6 |
| [No copies beside a backlog of writes](repair-speed.md) | Kept | PUT p99 258 to 210 ms during a repair behind flash | `data/diskqueue/scheduler.go` | 7f1d6fb |
| [Copied blobs enter the flash cache](repair-speed.md) | Kept | Misses during a join fall from 7.5 to 4.5% | `data/reconcile/pull.go` | 18186de |
| [Background work throttled by late reads](repair-speed.md) | Rejected | A third of the speed, for 1 ms of GET p99 | - | not committed |
| [Erasure in idle time](disk-flushes.md) | Kept | GET p99 182 to 47 ms at 457 requests/s, on a shared machine | `data/blobstore/erase.go` | 5262b48 |
| [Flash cache](flash-cache.md) | Kept: a FIFO queue of regions for each size class | From 200 to about 650 requests/s with 2% flash, and 950 with 10%, together with the disk queue | `data/flashcache` | 996eeb9, dc50f7e |
| [Flash cache: LRU, a size threshold, admitting every miss](flash-cache.md#policies) | Rejected | 56, 75 and 83% of the disk time saved, against 84%; the last writes twice as much | `data/flashcache/policy/trace_test.go` | 996eeb9 |
| [Keep the preferred reader after a miss](flash-cache.md#the-gateway-defeated-the-cache) | Kept | Hits from 82 to 92% of the lookups | `gateway/dataclient/read_order.go` | 5c0291f |
| [No commit delay behind flash](flash-cache.md#why-the-rates-fall-short) | Kept | A shorter delay lowered the PUT p99 by 18%; none at all was not isolated | `data/diskqueue/batching.go` | add7711 |
| [Commits and reads on a busy hard disk](hard-disk-commits.md) | Commits take arriving writes, and reads and writes avoid write backlogs. | Together, the PUT p99 falls from 307 to 248 ms at 1,700 requests/s. Each part is isolated only in a model. | `data/blobstore/open_commit.go` | 39de3fc, 1fa6def |
| [Photos in blocks of their own](hard-disk-commits.md#options) | A hole erases a photo without a seek. | The erasure is 85 MB behind instead of 542. | `data/blobstore/batch_layout.go` | 39de3fc |
| [Short write pieces, reads by size, time slots](hard-disk-commits.md#options) | Rejected. | None in a model, or under 6%. | - | The code was not kept. |

## Gateways and the transport

| Decision | Verdict | Gain by itself | Source | Commit |
|---|---|---|---|---|
| [The transport](transport.md) | One multiplexed protocol runs over TLS. | A small call takes 12 µs of CPU, against 60 to 90 for gRPC. | `cluster/rpc` | 8bd6b39 |
| [Partial partitions](partial-partitions.md) | The transport relays calls, and replaces a connection in TCP backoff. | Longest stall after a partition: 2.3 to 1.0 s | `cluster/rpc` | d2931b7 |
| [Failed and late data nodes](routing-around-data-nodes.md) | Late calls are hedged. | A frozen node causes no error instead of 902. | `gateway/dataclient` | ed6d311 |
| [Large writes](large-writes.md) | A blob is written from the buffer that received it. | A PUT of 2 MiB takes 17.1 ms of CPU instead of 19.4. | `data/blobstore` | 6049b24 |
| [AES-GCM in assembly](large-writes.md#where-the-cpu-time-goes) | Rejected. | It saved 0.8 of 15.8 ms. | - | e585ac8, 23be598 |
| [`splice`](large-writes.md#where-the-cpu-time-goes) | Rejected, because plaintext could reach the network. | It saved about 1.4 of 15.1 ms. | - | The code was not kept. |
| [Sealed blobs](sealed-blobs.md) | Each blob has its own key and tagged blocks. | - | `cluster/seal` | f9dbf09 |
| [The HTTP server](http-server.md) | The gateway has its own connection loop. | It serves 31% more than `net/http`, its parser included. | `gateway/httpserver` | ec5d275 |
| [fasthttp](http-server.md) | Rejected. | It served 81,200 requests/s against 93,900. | - | dfe2b89 |
| [The blob cache](gateway-transfers.md) | Kept. | A hit costs a third of the CPU of a miss. | `gateway/dataclient/cache.go` | ed6d311 |
| [Verifying a signature before the lookup](gateway-roofline.md#options-for-cpu-time) | Reverted. | It saved about 1% of the CPU. | - | 706cc67 |
| [Prefetching in assembly](gateway-roofline.md#options-for-cpu-time) | Rejected. | It saved 2% of the CPU. | - | The code was not kept. |
| [An adaptive request limit](adaptive-request-limit.md#first-design-an-adaptive-limit) | Superseded by fixed limits. | Its throughput collapsed under slow uploads. | - | 01e786c |
| [Fixed request limits](admission-control.md) | The limits do not follow latency. | - | `gateway/admission` | - |
| [Slow clients](slow-clients.md) | Their bytes are spooled to shared files. | A gateway carries 10,000 phones instead of about 480. | `gateway/spool` | bd076d0 |
| [Closing a listener](listener-close.md) | It stops new connections before it closes. | No request failed in 48 restarts, against 5 in 24. | `gateway/listener_close.go` | 3fef1be |
| [The request log](request-log.md) | A bounded buffer drops lines and marks the gap. | - | `gateway/requestlog` | 941ac62 |
| [The S3 subset](s3-subset.md) | Unknown parameters are refused. | - | `gateway/s3/routes.go` | 68a2e41 |
| [Copying an object onto itself](s3-copy.md) | The copy takes over the blobs. | A copy of 64 MiB takes 5 ms instead of 241. | `gateway/s3/copy.go` | 68a2e41 |
| [The cost of refusals](refusal-pacing.md) | Deleted, and [restored in a simpler form](saturated-cpu.md). | A flood kept 94% of the throughput instead of 20%, in one run. | `gateway/admission` | 879f93a |
| [The descriptor table](descriptor-table.md) | Each process grows it at its start. | The p99 of a new process fell from 375 to 9 ms. | `base/descriptors` | - |
| [Slabs in the blob cache](cache-slabs.md) | Deleted, and then [restored](cache-marking.md). | Near the highest rate, under half as many requests are late. | `gateway/dataclient/cache_slab.go` | f965556, dce06e6, b4c5a6e |
| [One heap object for each cached blob](cache-marking.md#options) | Replaced by the slabs. | Marking took about 28 ms instead of 42, and 16 with slabs. | - | 9568aa2 |
| [Stacks that do not shrink](cache-marking.md#stacks) | A connection's loop holds 4 KiB of padding. | A collection costs a third less CPU time. | `gateway/httpserver/connection.go` | b2c624c |
| [Decoding batches and lookups](lookup-and-batch-decoding.md) | A member decodes a batch once, and a lookup's result has four fields. | A small request takes 4% less CPU time. | `meta/index/cache_batches.go` | 31a4da5, 26f00a0 |
| [Profile-guided optimization](lookup-and-batch-decoding.md#options) | Rejected. | It saved 0 to 4% of the CPU time. | - | It needs no code. |
| [Pinning processes to cores](core-layout.md) | It is only an option of the benchmarks. | It gained 15% in a closed loop, and nothing in the highest rate. | `scripts/bench-functions.sh` | e48397a |
| [Parking idle connections](connection-parking.md) | Deleted. | It did not change the p99. | - | 659f354, deleted in 679fde0 |
| [Pacing calls](call-pacing.md) | The interval follows the scheduling delay. | A closed loop gained 14%. | `cluster/metaclient/pacing.go` | 101c287 |
| [Payloads outside TLS](payloads-outside-tls.md) | A sealed payload has one GMAC. | See [its own measurement](transport-mechanisms.md). | `cluster/rpc/stream/bypass.go` | d9d6ea6 |
| [Hedges on saturated disks](write-hedges.md) | Superseded by [the choice of replicas](replica-choice.md). | PUTs rose from 60 to 71 a second, in one run. | - | 1fa28fa |
| [One rule for a gateway's queues](gateway-queues.md) | Kept; supersedes the queue of admission-control.md | 610 to 850 photos/s, with the disk queue | `gateway/admission/queue.go` | 9209ce0 |
| [A fixed 128 MiB in flight](bytes-in-flight.md) | Replaced | 12-26 to 35-43 MB/s in an overloaded link | - | 9209ce0 |
| [Bytes in flight follow the link's peak](bytes-in-flight.md) | Superseded by [a bound that can fall](proportional-shedding.md). | 35-43 to 60-65 MB/s, with one routing fix | - | 6e22dd9 |
| [Paced refusals on a saturated CPU](saturated-cpu.md) | One request is refused for 16 answers. | The p99 of admitted GETs fell from 4 s to 50 to 150 ms, in one run. | `gateway/admission/queue.go` | 9bc1aa5 |
| [Photos on a saturated CPU](saturated-cpu.md#photos) | Each round of the scheduler starts 8 MiB for each core. | An overload completed 108% or more instead of 75%, in single runs. | `gateway/transfer_pacer.go` | 6a472f3 |
| [Shedding in proportion](proportional-shedding.md) | Both directions wait behind a key's backlog. | PUTs take 112 to 121% of their rate at the capacity instead of 202%. | `gateway/dataclient/link.go` | 9bc1aa5 |
| [A congested link](congested-link.md) | Loss between nodes turns on a bound on the clients' transfers. | While it is on, the median PUT takes 0.4 s instead of 3 s. A gain in bytes is within the noise. | `gateway/congestion.go` | 6a472f3 |
| [The host's retransmission counters](congested-link.md#options) | Rejected, because other traffic dilutes them. | None | - | Not kept |
| [Deadlines, cancellation, redirects and relative hedge delays](replica-choice.md) | Kept | Not measured apart from the disk queue | `gateway/dataclient/read_order.go` | 935080a |
| [Hedge a write when reads find its disk stalled](replica-choice.md) | It is superseded by the next row. | The PUT p99 fell from 1,671 to 245 ms. | `gateway/dataclient/disk_queue.go` | 31641a9, 5430ef4 |
| [Telling a stalled disk from a busy one](write-stalls.md) | A hedge needs a silent node. | Healthy busy disks draw no hedges instead of 1 to 6%. | `gateway/dataclient/write_plan.go` | 937dc59, 0cbc220 |
| [Avoiding slow disks by their predicted latency](write-stalls.md#the-limit-for-a-slow-disk) | The limit is 25 ms; 40 ms was replaced. | The PUT p99 on mixed disks is half that of 0.2.0. | `gateway/dataclient/write_latency.go` | 937dc59, f664c2d |
| [Write latency averaged over all owners](replica-choice.md) | Replaced | Halved the uploads on mixed disks | - | 935080a, e680a9a |
| [Writes outside TLS](transport-mechanisms.md) | Kept | 10% of the CPU of a 2 MB PUT | `cluster/rpc/stream/bypass.go` | 17cd21c |
| [Connecting to data nodes in advance](transport-mechanisms.md) | Kept | GET p99 of a new gateway 208 to 28 ms | `gateway/dataclient/preconnect.go` | e65b81d |
| [The low-water mark for large payloads](low-water-mark.md) | Deleted, and then restored. | It gives 10% more GETs of 2 MiB. | `cluster/rpc/stream/low_water.go` | b5c00bc, 13328ee |
| [Worker pool](transport-mechanisms.md) | Deleted | Within the noise | - | b5c00bc |
| [Huge pages and timer slack in the process](small-gains-add-up.md) | Restored | Huge pages 20-27% on a virtual machine | `base/hugepages/hugepages_linux.go` | b4a5c38 |
| [A signature determines its request's effect](signature-coverage.md) | Kept | - | `gateway/sigv4/version2.go` | d31fc30 |
| [Keys that may not delete or destroy](restricted-deletes.md) | Kept | - | `gateway/s3/access.go` | 156c6ea |
| [Closing a listener by binding it to an unused interface](listener-close.md) | Kept; replaces the SYN filter | No restart error without privileges | `gateway/listener_close.go` | d231656 |
| [What a stalled request may hold](stalled-requests.md) | Kept | 1,598 MiB to under 512 MiB; 24 refused copies to none | `gateway/httpserver/memory.go` | b0a6cf5 |
| [Finish slow transfers at a limit](finishing-slow-transfers.md) | Kept | 30 to 51-56 transfers/s at 1.3 times the limit (one run) | `gateway/socket_table.go` | b0a6cf5 |
| [Parking of idle connections; joined HTTPS records](gateway-deletions.md) | Deleted | Within the noise | - | 679fde0 |
| [Own HTTP parser; pooled request state; GOGC=400](small-gains-add-up.md) | Deleted, then restored | 6% together. [Alone](small-mechanisms-alone.md), they save 3%, nothing and 5% of the CPU time | `gateway/httpserver/parser.go` | 3d2e192, 52a8c0d |
| [MD5 on its own goroutine](gateway-deletions.md) | Kept | 11% more PUTs of 2 MB for one client | `gateway/objects/digest.go` | 873dc38 |

## Operation and recovery

| Decision | Verdict | Gain by itself | Source | Commit |
|---|---|---|---|---|
| [Restoring after a rebalance](restore-after-rebalance.md) | Backfill asks every node while collection is off. | - | `data/reconcile/pull.go` | 60f320a |
| [Salvage](salvage.md) | Uploads are copied into separate buckets. | - | `ops/salvage` | f9dbf09 |
| [fsck](fsck.md) | It compares manifests with the disks. | - | `ops/fsck` | 4cb32a7 |
| [The console](console.md) | It is a command of its own. | - | `ops/console` | 60f320a |
| [The local cluster](local-cluster.md) | Each node inherits a file lock. | - | `ops/devcluster` | 9e7b7e6 |
| [A blocked standard error](blocked-logs.md) | A log line waits for at most 50 ms. | - | `base/logwriter` | 94aece2 |
| [An archive of the log](log-archive.md) | Kept | A restore loses under 0.3 s of writes instead of up to 6 h | `meta/archive/follower.go` | 2c9c92b |
| [Mirror with its own queue of keys](mirror.md) | Kept | At most 1.6 s behind at 8,000 writes/s, 80 ms away | `ops/mirror/mirror.go` | b1cb60e |
| [Caching the SDK's endpoints in the mirror](mirror.md) | Rejected: it crashed | A tenth of its CPU in a profile | - | 851400c, removed in 7f9aa75 |
| [The mirror's PUTs without the SDK's client](mirror.md#long-outages) | Kept. A buffer for small bodies was rejected, and its code not kept | 3 cores instead of 4.4 at 8,000 writes/s | `ops/mirror/upload.go` | 58af1aa |
| [Joining uploads across late disks](restore-late-disks.md#uploads-that-early-and-late-disks-share) | Kept: fragments keep their descriptors | - | `ops/salvage/fragments.go` | 0362339 |
| [Disks that return after a restore](restore-late-disks.md) | Kept: each disk deletes nothing until it has been searched | 0 of 2,000 objects erased, down from 146 | `data/reconcile/checkpoint.go` | 654647c |
| [A restored cluster is closed](restore-closed-cluster.md) | Kept: the index refuses the lookups | - | `meta/index/apply/restore.go` | 654647c |
| [Deleted or lost](restore-deleted-or-lost.md) | Kept: deletion log and restore points. Suspending the purge was rejected, without code | A restore with 50,000 deletes ends in 40 s | `ops/salvage/deletions.go` | a326726 |
| [Copying salvaged uploads back](restore-copy-back.md) | Kept: link the blobs, and never widen access | 20,447 uploads in 2.6 s | `ops/salvage/copy_back_plan.go` | d324bfa |
| [Undo](undo.md) | Kept: new versions share the old blobs | A million deletes in 62 to 99 s | `ops/undo/undo.go` | e3d3302 |
| [Re-encryption](re-encryption.md) | Kept: replace only a version's blobs | - | `ops/reencrypt/reencrypt.go` | e3d3302 |
| [Proof that deleted data is gone](proof-of-erasure.md) | Kept: an audit on request. Positions in the deletion log were rejected, without code | - | `ops/deletionproof/deletionproof.go` | ce74479 |

## Tests

| Decision | Verdict | Gain by itself | Source | Commit |
|---|---|---|---|---|
| [The simulation](simulation.md) | Production code runs on a seeded event queue. | - | `test/simulation` | 568a736 |
| [Simulated gateways](simulated-gateways.md) | The simulation runs the production metadata client. | - | `test/simulation/gateway.go` | 615e1d9 |
| [The history checker](history-checker.md) | It checks small groups of keys. | - | `test/history` | 2875fbe |
| [Recovery under the fault schedule](recovery-under-faults.md) | A restored index is one read at an earlier time of the history. | - | `test/history/prefix.go` | 93237ca |
| [Checks beyond the bounds of P1](checks-beyond-the-bounds.md) | Scripted disasters run under a weaker oracle. | - | `test/disasters` | 74fbc84 |
| [The load generator](load-generator.md) | A finished goroutine takes the next due request. | - | `ops/bench` | 9e7b7e6 |
| [Dependable tests](dependable-tests.md) | Tests run in stages, without privileges. | - | `scripts/test.sh` | f19316f |
| [Shared mechanisms](shared-mechanisms.md) | Backoff, averages and hedging each exist once. | - | `base` | 434ee1f |
| [Emulated hard disks](emulated-hard-disks.md) | Kept: a loop device over FUSE, with a pure timing model | - | `test/harddisks`, `base/diskmodel` | 14b389c |

## Measurements and checks

These entries record series of runs and readings of the code.

- [The baseline](baseline.md)
- [Checking release 0.2.0](checks-of-release-0.2.0.md)
- [A reading of the code against its promises](code-review.md)
- [CPU for each small request](cpu-per-request.md)
- [The fleet on separate machines](fleet.md)
- [A gateway's CPU for each request, and its latency near saturation](gateway-cpu.md)
- [Throughput with 2 MiB objects](large-objects.md)
- [The figures of release 0.1.0](performance-0.1.0.md)
- [Checks of release 0.3.0](checks-of-release-0.3.0.md)
- [Running the systemd units and the image](units-and-image.md)
- [Release 0.3.0 beside 0.2.0](performance-0.3.0.md)
- [An independent history check of release 0.4.0](history-check-of-0.4.0.md)
- [An independent review of the changed tests](review-of-changed-tests.md)

## Bugs

Each entry says who found a bug of release 0.3.0 or of a fix, how it showed, its cause, its fix with the cost, and its test.

- [Returning to the former directories after a restore fenced the group](bug-abandoned-restore-fences-former-directories.md)
- [Abandoned writes behind nginx hold the gateway's connections](bug-abandoned-writes-hold-connections.md)
- [A second restore duplicated an upload whose re-encryption the first had not seen](bug-absent-reencryption-returns-twice.md)
- [A gateway crashed at its start under an address-space limit](bug-address-space-limit.md)
- [After `open --key`, the admitted key's conditional writes got 503](bug-admitted-key-conditional-write.md)
- [No alert fired for an archive that stopped in its first 30 minutes](bug-alert-misses-young-archive.md)
- [The archive cannot restore to its end after a gap (open)](bug-archive-end-after-a-gap.md)
- [The archive removed its last intact checkpoint](bug-archive-expires-last-intact-checkpoint.md)
- [The refusal of a damaged archive named nothing that could be restored](bug-archive-refusal-without-remedy.md)
- [`aws s3 sync` omits a file after a gateway dies behind HAProxy](bug-aws-sync-omits-files.md)
- [A backdated version landed below earlier writes](bug-backdated-too-far.md)
- [A hash match dropped an acknowledged copy](bug-backdating-by-hash.md)
- [`backup` failed if its source stopped during the download](bug-backup-ends-with-its-source.md)
- [`backup` hung if the disk of the first member hung](bug-backup-hangs-on-hung-member.md)
- [A transfer in progress lost its memory to new ones](bug-begun-transfer-loses-its-memory.md)
- [Cached bucket settings exceeded a gateway's memory](bug-bucket-cache-exceeds-memory.md)
- [`bucket list` missed a version that was backdated later](bug-bucket-list-misses-backdated-version.md)
- [ListBuckets ignored `bucket-region`](bug-bucket-region-ignored.md)
- [Bucket settings exceeded a member's memory](bug-bucket-settings-exceed-member-memory.md)
- [Vnodes move among equal, healthy disks](bug-busy-disks-defeat-steering.md)
- [A restore loses the deletes and other changes that follow the backup (open)](bug-changes-after-the-backup.md)
- [`check-erased` passed after a restore while old versions were readable](bug-check-erased-after-restore.md)
- [`check-erased` forgot an unregistered disk](bug-check-erased-forgets-unknown-disk.md)
- [`check-erased` ignored replaced disks](bug-check-erased-ignores-replaced-disks.md)
- [`check-erased` missed the blobs of a backdated PUT](bug-check-erased-misses-backdated-put.md)
- [`check-erased` missed an overwritten version that was copied back after `open`](bug-check-erased-misses-late-copy-back.md)
- [`check-erased` missed the blobs of an interrupted PUT](bug-check-erased-misses-unfinished-put.md)
- [`check-erased` missed a disk that joined after the backup](bug-check-erased-misses-unknown-disk.md)
- [After an upgrade, `check-erased` named a tag that no blob held](bug-check-erased-names-unsealed-tag.md)
- [`check-erased` skipped an archive behind a symbolic link](bug-check-erased-skips-linked-archive.md)
- [`check-stop` allowed stopping the last source](bug-check-stop-allowed-last-source.md)
- [After a kill during its start, a member called its intact index corrupt](bug-checkpoint-without-manifest.md)
- [Skew between gateways made an overwritten upload current after a restore](bug-clock-skew-reorders-uploads.md)
- [A brief backward clock step stopped a sole member's lifecycle rules](bug-clock-step-delays-lifecycle.md)
- [A lifecycle rule aborted uploads in a closed cluster](bug-closed-cluster-aborts-uploads-by-rule.md)
- [A PUT that got 412 replaced the object after a restore](bug-collected-failure-record.md)
- [`collection off` failed while all data nodes were down](bug-collection-off-needs-data-nodes.md)
- [`collection off` failed while a restarted group waited for its data nodes](bug-collection-off-refused-after-group-restart.md)
- [A commit was acknowledged although no data node had stored its witness](bug-commit-acknowledged-without-witness.md)
- [A completion after a restore was acknowledged without its bytes](bug-completion-with-collected-part.md)
- [Two runs of finish-restore duplicated versions](bug-concurrent-salvage.md)
- [Acknowledged conditional uploads were not copied back](bug-conditional-upload-not-copied-back.md)
- [Writes behind nginx deadlocked at the connection limit](bug-confirmations-deadlock-at-connection-limit.md)
- [A hung console showed an old outage, with a new time](bug-console-shows-old-outage.md)
- [A backup between salvage and the copy back returned a re-encrypted upload twice](bug-continued-restore-duplicates-reencryption.md)
- [A continued restore took the kind of the restore that continued it](bug-continued-restore-loses-its-kind.md)
- [A continued restore lost an upload with the bytes of an earlier version](bug-continued-restore-loses-reverted-edit.md)
- [Fifteen contradictions in the manual](bug-contradictions-in-the-manual.md)
- [After an upgrade during a restore of 0.2.0, the copy back left overwrites and revived a bucket](bug-copy-back-misjudges-restore-of-old-release.md)
- [finish-restore copied nothing back after salvage and collection on](bug-copy-back-skipped.md)
- [A backup or snapshot stayed with a source whose disk had become very slow](bug-copy-stays-with-slow-member.md)
- [A corrected slow clock stays in a stopped mirror's lag (open)](bug-corrected-slow-clock-ages-stopped-mirror.md)
- [One corrupt block made a member exit after every start](bug-corrupt-block-crash-loop.md)
- [A member with a corrupt log exited before the others had elected a leader](bug-corrupt-member-exits-before-election.md)
- [A crash just after a membership change left no leader](bug-crash-after-member-change.md)
- [A damaged checkpoint blocked all retention](bug-damaged-checkpoint-blocks-retention.md)
- [`check-erased` passed a node whose former flash directory held deleted bytes](bug-damaged-flash-list-is-forgotten.md)
- [One flipped bit in a member's manifest made the data nodes delete acknowledged objects](bug-damaged-manifest.md)
- [A rotated data key could be lost together with the index](bug-data-key-newer-than-backup.md)
- [Date conditions missed some changes](bug-date-conditions-miss-changes.md)
- [A date in a named zone was read as UTC](bug-date-in-a-named-zone.md)
- [A key that was written once failed conditions on its own date](bug-date-shared-with-other-key.md)
- [An overwrite got an earlier `Last-Modified`](bug-decreasing-last-modified.md)
- [The mirror could not copy an object with 6 KiB of content headers and no type](bug-default-type-exceeds-header-limit.md)
- [A delayed admin command could undo a later one](bug-delayed-admin-command.md)
- [A delayed registration superseded a running node](bug-delayed-registration.md)
- [A delayed write revived an object in a bucket that was deleted and created again](bug-delayed-write-in-recreated-bucket.md)
- [finish-restore created a deleted bucket again](bug-deleted-bucket-returns.md)
- [A new object passed the date conditions of a deleted one](bug-deleted-date-is-forgotten.md)
- [A key that may not delete destroyed objects by overwriting them](bug-deny-deletes-key-overwrites.md)
- [A member that was known to differ stopped the intact leader](bug-differing-member-disputes-checksum.md)
- [Members kept answering when no majority agreed on a checksum](bug-disputed-checksum.md)
- [One key's XML bodies got those of other keys refused](bug-document-pool-without-shares.md)
- [The gate refused requests of a backlog that was draining](bug-draining-backlog-refused.md)
- [A draining gateway committed an upload that nginx had held](bug-draining-gateway-skips-confirmation.md)
- [drop-lost took a replaced disk for an empty one](bug-drop-lost-ignores-replaced-disks.md)
- [finish-restore dropped the objects of nodes that restarted](bug-drop-without-an-answer.md)
- [A late disk lost the objects that were written after the restore](bug-dropped-upload-of-the-new-lineage.md)
- [An upload with `Content-Encoding: my-aws-chunked` was refused](bug-encoding-contains-aws-chunked.md)
- [Erased records counted as copies](bug-erased-records-counted-as-copies.md)
- [`check-erased` certified an object whose bucket had just been deleted](bug-erasure-deleted-bucket.md)
- [A fast clock let `check-erased` select a generation before the deletion](bug-erasure-fast-clock.md)
- [`check-erased` certified a deleted version that was still readable](bug-erasure-hidden-version.md)
- [`check-erased` missed deleted tags on the data disks](bug-erasure-misses-sealed-tags.md)
- [`check-erased` missed tags that no change of tags in format 4 had removed](bug-erasure-misses-untracked-tags.md)
- [A running node with a failed disk could be retired and forgotten too early](bug-failed-disk-removed-early.md)
- [A restore made a failed upload current](bug-failed-upload-copied-back.md)
- [The record of a failed write revived a deleted blob](bug-failed-write-revived-blob.md)
- [With a data node down, a PUT that got 503 replaced the object after a restore](bug-failure-record-needs-every-owner.md)
- [A fast follower made a new backup 20 hours old](bug-fast-follower-overstates-backup-age.md)
- [One fast reading of the leader's clock ended `restore --until` early](bug-fast-leader-ends-restore-early.md)
- [While a member was down, one fast member dated every upload in the future](bug-fast-member-dates-uploads.md)
- [`finish-restore` did not wait for format 4](bug-finish-restore-runs-at-format-3.md)
- [`finish-restore` skipped a late disk that had just registered](bug-finish-restore-skips-starting-disk.md)
- [A backup from before the first upload lacked the first data key](bug-first-data-key-newer-than-backup.md)
- [The test of returned space depended on the scheduler](bug-flaky-space-test.md)
- [A flipped bit in `.flash-directories` let `check-erased` pass](bug-flipped-bit-in-flash-list.md)
- [A forged request could use another key's queue](bug-forged-request-in-another-queue.md)
- [A form's field with outer whitespace never compared equal to its mirrored copy](bug-form-field-outer-whitespace.md)
- [A form was refused if its file name ended in a backslash](bug-form-file-name-backslash.md)
- [The duplicate of a hedged write revived a deleted object of release 0.1.0](bug-format-1-duplicate-revives-object.md)
- [A second restore made every later salvage of a fragment fail](bug-fragments-after-second-restore.md)
- [fsck reported faults when it could not connect](bug-fsck-exit-status.md)
- [`fsck` reported orphans directly after `finish-restore`](bug-fsck-orphans-after-restore.md)
- [An archive on a full disk never removed its expired files](bug-full-archive-disk-never-expires.md)
- [A full disk blocked a rebalancing](bug-full-disk-blocked-rebalancing.md)
- [Full data disks without a `progress` file refuse deletes](bug-full-disk-without-progress-file.md)
- [A metadata node stopped when other files took its disk's reserve](bug-full-metadata-disk-stops-node.md)
- [A full node blocked the repair of its own damage](bug-full-node-blocked-repair.md)
- [A full receiver blocked a retirement](bug-full-receiver-blocked-retirement.md)
- [A full spool truncated downloads and failed uploads](bug-full-spool-truncates-downloads.md)
- [One fast clock hid the age of all later backups](bug-future-backup-time.md)
- [`check-erased` passed over a delete marker with a future date](bug-future-date-passes-check-erased.md)
- [A gateway that started before its members kept using another cluster](bug-gateway-keeps-wrong-cluster.md)
- [A member hung after a failed fsync](bug-hang-after-failed-sync.md)
- [HAProxy could not return an object with many metadata fields](bug-haproxy-header-count.md)
- [HAProxy dropped the request after an early refusal](bug-haproxy-hides-close.md)
- [A header that stalled got status 400](bug-header-timeout-status.md)
- [Huge pages let a metadata node exceed `--memory`](bug-huge-pages-exceed-memory.md)
- [One hung disk stopped all writes](bug-hung-disk-stopped-writes.md)
- [One hung disk failed commits if it was alone in the second rack](bug-hung-rack-fails-commits.md)
- [A snapshot transfer from a member with a hung disk never ended](bug-hung-snapshot-source.md)
- [A part that was sent twice failed the completion](bug-identical-part-fails-completion.md)
- [The first write on an idle TLS connection got a needless 503](bug-idle-tls-connection-gets-503.md)
- [Operations ignored conditions, ranges and checksums](bug-ignored-conditions-and-ranges.md)
- [An unanswered PUT whose condition had never held replaced the object](bug-impossible-condition-copied-back.md)
- [An upload stayed `incomplete` after its late disks had returned](bug-incomplete-after-late-disks.md)
- [finish-restore --report omitted objects after an interruption](bug-incomplete-restore-report.md)
- [A truncated or expired certificate replaced the working one](bug-invalid-certificate-is-loaded.md)
- [After an upgrade, --keys did not publish what release 0.3.0 had copied back](bug-keys-ignore-former-copies.md)
- [copy-back --keys published private objects](bug-keys-publish-private-copy.md)
- [copy-back --keys replaced a version with an older one](bug-keys-revert-newer-version.md)
- [After a fork, a late disk revived deleted versions](bug-late-disk-after-fork.md)
- [After an upgrade during a restore of 0.2.0, late disks erased uploads](bug-late-disk-erases-uploads-after-old-restore.md)
- [A late disk revived a purged key in a recreated bucket](bug-late-disk-revives-purged-key.md)
- [Late disks left acknowledged multipart uploads as `incomplete`](bug-late-disks-leave-multipart-upload-incomplete.md)
- [A request that had waited for the gateway looked new](bug-late-request-dates.md)
- [Restoring an older and then a newer backup destroyed a multipart object](bug-later-backup-drops-salvaged-copies.md)
- [A leader's wrong clock misreported the backup's age](bug-leader-clock-misreports-backup-age.md)
- [A learner blocked the replacement of a corrupt index, and stopped uploads](bug-learner-blocks-the-group.md)
- [A learner's clock changed a mirror's lag](bug-learner-clock-misreports-mirror.md)
- [A learner counted toward the majority that rules out a rollback](bug-learner-confirms-a-term.md)
- [A client's edit widened a lifecycle rule to the whole bucket](bug-lifecycle-filter-without-and.md)
- [Limits of the signature protocols](bug-limits-of-signatures.md)
- [A link that queued without loss was not bounded](bug-link-queues-without-loss.md)
- [Slow readers of listings exceeded a gateway's memory](bug-listings-exceed-gateway-memory.md)
- [One lost blob kept its partition from moving](bug-lost-blob-blocks-partition.md)
- [A failed sync on a metadata node could lose its error text](bug-lost-sync-error.md)
- [Damage to one member's older write-ahead log made the data nodes delete acknowledged objects](bug-lost-write-ahead-log.md)
- [A power loss turned the check of the manifest off](bug-manifest-size-lost-at-power-loss.md)
- [A walk of all manifests failed while the members ran two releases](bug-manifest-walk-fails-in-a-mixed-group.md)
- [A walk of all manifests missed a version that became current](bug-manifest-walk-misses-a-promoted-version.md)
- [A slow fetch of the placement map was repeated without end](bug-map-fetch-repeated-without-end.md)
- [A version that a marker's removal promoted passed the date conditions of a removed one](bug-marker-removal-gives-stale-304.md)
- [Delete markers displaced the versions that a lifecycle rule retains](bug-markers-count-as-retained-versions.md)
- [`member add` called a data node "too old"](bug-member-add-of-data-node.md)
- [`check-migration` took a policy with a condition for a public one](bug-migration-conditional-policy.md)
- [`check-migration` ignored a policy that restricts a public ACL](bug-migration-deny-policy.md)
- [The documented migration dropped user metadata](bug-migration-dropped-metadata.md)
- [`check-migration` overlooked a condition on `s3:GetObjectVersion`](bug-migration-get-object-version.md)
- [`check-migration` overlooked a dropped `md5chksum`](bug-migration-ignores-dropped-checksum.md)
- [The check of a migration rejected metadata outside ASCII](bug-migration-metadata-encoding.md)
- [The documented migration kept the old bytes of a multipart object](bug-migration-multipart-overwrite.md)
- [A migration left a private object public](bug-migration-public-acl.md)
- [The return from a migration overwrote the old store's objects](bug-migration-return-rewrites-originals.md)
- [The documented migration omitted keys](bug-migration-skipped-keys.md)
- [`check-migration` hung on a stalled connection](bug-migration-stalled-connection.md)
- [The documented migration copied no object of another storage class](bug-migration-storage-class.md)
- [`check-migration` reported public objects beside a conditional Allow](bug-migration-unconditional-allow.md)
- [A migration misses a key that MinIO does not list](bug-migration-unlisted-minio-key.md)
- [MinIO behind a proxy was not recognized](bug-minio-behind-a-proxy.md)
- [`mirror accept` deleted last copies that `held.jsonl` had not listed](bug-mirror-accepts-unlisted-changes.md)
- [A brief change of IgnorePublicAcls left copies public](bug-mirror-brief-acl-setting.md)
- [A corrected clock skipped `--delete-delay`](bug-mirror-clock-step-skips-delay.md)
- [A constant skew lengthened `--delete-delay` at each restart](bug-mirror-constant-skew-drops-downtime.md)
- [After a correction of the mirror's fast clock, the lag read 0 s and `check-erased` passed](bug-mirror-corrected-clock-hides-lag.md)
- [The status overcounted delayed deletes](bug-mirror-delayed-count.md)
- [An object that was made private and then deleted stayed public at a mirror's destination](bug-mirror-delayed-delete-stays-public.md)
- [A delete skipped `--delete-delay`](bug-mirror-delete-delay.md)
- [Deletes stayed pending after both sites had removed the bucket](bug-mirror-delete-in-removed-bucket.md)
- [A restart without a bucket hid its unsent deletes](bug-mirror-dropped-bucket.md)
- [The mirror deleted the last copy of an object that the source had lost](bug-mirror-drops-last-copy.md)
- [A start with the clock at 1970 skipped the log](bug-mirror-epoch-clock-skips-log.md)
- [The mirror skipped an overwrite with an equal MD5 digest](bug-mirror-equal-md5.md)
- [The mirror reported an erasure while a repeated delete still waited](bug-mirror-erasure-after-repeated-delete.md)
- [An expiry at the destination started a full comparison](bug-mirror-expiry-starts-scan.md)
- [The status counted a failed key several times](bug-mirror-failed-count.md)
- [One failed part made the mirror send a whole multipart object again](bug-mirror-failed-part.md)
- [A full destination deadlocked a hold](bug-mirror-full-destination-deadlocks-hold.md)
- [A full destination stalled a hold's comparison until `mirror accept`](bug-mirror-full-destination-stalls-comparison.md)
- [A change to a private ACL in a gap of the log left a hidden grant](bug-mirror-gap-keeps-hidden-acl.md)
- [`mirror accept` deleted an object that was listed only as `replace`](bug-mirror-held-delete.md)
- [Held replacements blocked the held deletes at a full destination](bug-mirror-held-replacements-block-deletes.md)
- [A private photo stayed public at the destination](bug-mirror-hidden-acl.md)
- [A hold of the mirror dropped a change to a private ACL](bug-mirror-hold-drops-acl-change.md)
- [A hold of the mirror listed every private object](bug-mirror-hold-lists-private-objects.md)
- [The mirror uploaded objects that were deleted at a restored destination](bug-mirror-hold-revives-deletes.md)
- [One hung HeadBucket stopped the mirror for 20 s](bug-mirror-hung-lineage-check.md)
- [The mirror changed another key's object at MinIO](bug-mirror-key-alias.md)
- [The mirror's report wrote deleted keys into the index](bug-mirror-key-in-report.md)
- [The mirror's lag exceeds 5 s at a slow destination (open)](bug-mirror-lag-at-a-slow-destination.md)
- [The lag ignored the objects that a scan had not copied](bug-mirror-lag-during-scan.md)
- [The status hid a write that could still arrive at the destination](bug-mirror-late-write.md)
- [Without its source bucket, the mirror ignored a restore of the destination](bug-mirror-lineage-of-deleted-bucket.md)
- [The mirror could not send long tags](bug-mirror-long-tags.md)
- [The mirror took a maintenance page for a successful write](bug-mirror-maintenance-page.md)
- [MinIO refused the mirror's signature of a header with Unicode whitespace](bug-mirror-minio-inner-whitespace.md)
- [`mirror accept` never ended a hold while a destination bucket was missing](bug-mirror-missing-bucket-prolongs-hold.md)
- [A mirror was healthy without its destination bucket](bug-mirror-missing-bucket.md)
- [Restarts multiplied the rechecks of a mirror](bug-mirror-multiplied-rechecks.md)
- [One restore of the destination began a hold for each bucket](bug-mirror-one-restore-two-holds.md)
- [A salvaged object above 5 GiB could not be mirrored](bug-mirror-oversized-object.md)
- [The mirror's key probe left a version and a marker](bug-mirror-probe-leaves-version.md)
- [A proxy's 404 made the mirror drop deletes](bug-mirror-proxy-404.md)
- [After a raised date, the hold for a restored destination revived a deleted object](bug-mirror-raised-date-revives-deletes.md)
- [The retries of a refused bucket saturated the link](bug-mirror-refused-bucket-saturates-link.md)
- [One refused destination bucket stopped the mirror of all buckets](bug-mirror-refused-bucket.md)
- [The delete of a key that a proxy refuses failed for ever](bug-mirror-refused-delete.md)
- [A refused lineage check permitted writes](bug-mirror-refused-lineage-check.md)
- [The mirror ignored a restore of its destination](bug-mirror-restored-destination.md)
- [A change of tags hid an emptied destination](bug-mirror-retagged-sample.md)
- [The lag omitted accepted changes that a full destination refused](bug-mirror-retries-hide-lag.md)
- [A rollback left a deleted key in the queue](bug-mirror-rollback-keeps-deleted-key.md)
- [A second hold omitted the keys that were still held](bug-mirror-second-hold.md)
- [The correction of a shared fast clock hid the lag](bug-mirror-shared-clock-hides-lag.md)
- [A step of a shared clock skipped `--delete-delay`](bug-mirror-shared-clock-skips-delay.md)
- [Two mirrors shared a name](bug-mirror-shared-name.md)
- [The mirror skipped a repeated upload, and the copy expired](bug-mirror-skipped-renewal.md)
- [With a slow clock, the hold for a restored destination revived deleted objects](bug-mirror-slow-clock-revives-deletes.md)
- [On a slow link, the mirror's uploads all timed out together](bug-mirror-slow-link.md)
- [A short step of the source's clock postponed deletes by a day](bug-mirror-source-clock-postpones-deletes.md)
- [A forward step of both clocks shortened `--delete-delay` if the mirror was down](bug-mirror-step-during-downtime.md)
- [One recheck or failed key turned off the check for an emptied destination](bug-mirror-suspended-target-check.md)
- [Single timeouts reduced the mirror to eight transfers](bug-mirror-transfer-limit-collapses.md)
- [The mirror could not sign metadata with Unicode spaces](bug-mirror-unicode-spaces.md)
- [A failed key was missing from the held changes](bug-mirror-unlisted-failed-key.md)
- [After a gap in the log, a deleted key stayed at MinIO](bug-mirror-unlisted-minio-key.md)
- [With a directory of release 0.3.0, a gap left a deleted key at MinIO](bug-mirror-upgrade-lacks-copied-keys.md)
- [A copy that outlasted a restore of the source was not listed](bug-mirror-upload-outlasts-restore.md)
- [Waiting uploads of the mirror overwrote a restored destination](bug-mirror-waiting-upload-precedes-hold.md)
- [A member without Pebble's format marker failed at every start](bug-missing-format-marker-blocks-start.md)
- [The monitoring port kept incomplete requests for ever](bug-monitoring-port-without-timeout.md)
- [CreateMultipartUpload ignored its condition](bug-multipart-creation-condition.md)
- [A multipart upload of a key with a control character failed](bug-multipart-response-invalid-xml.md)
- [Writes that had waited for an election got a needless 503](bug-needless-refusals-across-elections.md)
- [A new leader allowed uploads for a moment although a metadata disk was full](bug-new-leader-ignores-full-disk.md)
- [nginx announced keep-alive after an early refusal](bug-nginx-false-keep-alive.md)
- [An upload that its client had abandoned undid later writes behind nginx](bug-nginx-hides-close.md)
- [Writes left nginx's ports in TIME_WAIT](bug-nginx-keeps-time-wait.md)
- [nginx logged usable presigned URLs](bug-nginx-logs-signatures.md)
- [nginx sent an applied write to a second gateway](bug-nginx-resends-writes.md)
- [Slow TLS handshakes made nginx answer 502](bug-nginx-slow-handshakes.md)
- [nginx refused a small upload in small chunks](bug-nginx-small-chunks.md)
- [An abandoned DELETE removed a later PUT behind nginx](bug-nginx-write-without-body.md)
- [A data node named no cause when inodes ran out](bug-no-free-inodes.md)
- [`version-id-marker=null` repeated versions](bug-null-version-marker.md)
- [An old disk erased the last copies](bug-old-disk-erased-last-copies.md)
- [One old disk of a removed member fenced a healthy group](bug-old-disk-of-removed-member-fences-group.md)
- [After a restore from the survivor, the returning majority served deleted objects](bug-old-majority-serves-after-restore.md)
- [An old restore blocked an undo after the upgrade](bug-old-restore-blocks-undo-after-upgrade.md)
- [One host counted as two](bug-one-host-counted-as-two.md)
- [One host's clock made lifecycle rules destroy new objects](bug-one-host-expires-objects.md)
- [An overloaded gateway served clients that had left](bug-overload-serves-departed-clients.md)
- [Overload is not always shed as intended (open)](bug-overload-shedding.md)
- [An overwrite that 0.1.0 acknowledged after the backup was never copied back](bug-overwrite-of-format-1-stays-as-older.md)
- [Overwrites fail on hard disks that have room (partly fixed)](bug-overwrites-outrun-compaction.md)
- [The copy back took its own version for a client's write](bug-own-copy-counts-as-changed.md)
- [A paced upload got 503 on a healthy cluster](bug-paced-upload-counts-as-delay.md)
- [Compaction and repair filled disks with padding](bug-padded-copies-fill-disks.md)
- [UploadPart refused the checksum type that minio-go sends](bug-part-checksum-type-refused.md)
- [A part of 0.1.0 replaced an object in a restore](bug-part-of-format-1-replaces-object.md)
- [A paused HAProxy forwarded writes that their clients had abandoned](bug-paused-haproxy-forwards-abandoned-writes.md)
- [Pipelined writes of one key got 503](bug-pipelined-writes-refused.md)
- [The preview of a restore ignored the end of a stale backup's log](bug-preview-ignores-log-tail.md)
- [A raised date misled `undo`, the copy back and `check-erased`](bug-raised-date-misleads-undo-and-salvage.md)
- [A read-only disk never registered](bug-read-only-disk-never-registered.md)
- [The receipt of a dropped copy let a late disk erase an upload](bug-receipt-of-dropped-copy-erases-late-disk.md)
- [An object in a recreated bucket passed the date conditions of a deleted one](bug-recreated-bucket-gives-stale-304.md)
- [A bucket that an earlier restore had recreated got a deleted key back](bug-recreated-bucket-revives-deleted-key.md)
- [A PUT in progress committed under the former key after `reencrypt`](bug-reencrypt-misses-put-in-progress.md)
- [`data-key reencrypt` left an object under the former key](bug-reencrypt-skips-replaced-version.md)
- [After a re-encryption, a second restore made an overwritten version current](bug-reencrypted-copy-returns-twice.md)
- [A re-encrypted version with a future date replaced its overwrite after a restore](bug-reencrypted-future-date-follows-overwrite.md)
- [A restore left the re-encrypted overwrites of a version with a future date](bug-reencrypted-overwrite-stays-as-older.md)
- [A re-encrypted upload returned as two versions](bug-reencrypted-upload-twice.md)
- [A re-encryption changed the bucket and the order of salvaged uploads](bug-reencryption-misleads-salvage.md)
- [A refusal was reported as a missing leader](bug-refusal-reported-as-missing-leader.md)
- [A refused `init` was missing from the admin log](bug-refused-init-not-logged.md)
- [A refused upload without `Expect: 100-continue` is reset (open)](bug-refused-upload-is-reset.md)
- [A restore makes an upload current that release 0.2.0 refused](bug-refused-upload-of-an-old-release.md)
- [Refused uploads used up the ballast's space](bug-refused-uploads-exhaust-the-ballast.md)
- [`member remove` just after another member's crash left no majority](bug-removal-after-crash.md)
- [`member remove` counted a member with a hung disk](bug-removal-counts-stalled-member.md)
- [The removal of a healthy group's leader was sometimes refused](bug-removal-of-leader-refused.md)
- [`member remove` retried until a slow member briefly reported no stall](bug-removal-retries-past-slow-disk.md)
- [A removed re-encryption with a future date hides later uploads in a restore (open)](bug-removed-future-reencryption-hides-uploads.md)
- [A removed node blocked the restore of an old backup for the repair delay](bug-removed-node-blocks-restore-of-old-backup.md)
- [A renamed disk took its name back](bug-renamed-disk-took-its-name-back.md)
- [A draining gateway admits requests and then cancels them](bug-reopened-listener-admits-requests.md)
- [A node repaired blobs into a directory that had just been replaced](bug-repair-into-replaced-directory.md)
- [Repair delays reads on a capped disk (open)](bug-repair-starves-capped-disks.md)
- [A completion was ordered at the time of its failed first attempt](bug-repeated-completion-ordered-early.md)
- [A different second completion was confirmed](bug-repeated-completion-unchecked.md)
- [Host names that repeat in each rack defeated the racks](bug-repeated-host-names.md)
- [A policy lost the restriction in a repeated key](bug-repeated-policy-key.md)
- [A repeated restore copied no upload back](bug-repeated-restore-strands-uploads.md)
- [Repeated restores dropped versions whose bytes were on the disks](bug-repeated-restores-drop-versions.md)
- [A repeated upload of 0.1.0 erased an object's attributes in a restore](bug-repeated-upload-of-format-1-erases-attributes.md)
- [A replaced disk lost its retirement](bug-replaced-disk-lost-its-retirement.md)
- [After the loss of two disks, a restore left acknowledged uploads out](bug-replaced-disks-hide-uploads.md)
- [A PUT that a proxy had held revived a deleted object](bug-request-delayed-by-a-proxy.md)
- [`member resolve` erased the other members before it had checked the chosen one](bug-resolve-erases-before-verifying.md)
- [`member resolve` named the time of the restart as the index's state](bug-resolve-prints-restart-time.md)
- [A metadata node's restart waits for a compaction (open)](bug-restart-waits-for-a-compaction.md)
- [After a power loss, two dead data nodes stopped the cluster](bug-restart-waits-for-two-dead-disks.md)
- [A restore cannot return bytes that have been collected (open)](bug-restore-cannot-return-collected-bytes.md)
- [A restore gave a version the bytes of another upload with the same MD5 digest](bug-restore-confuses-equal-md5.md)
- [A restore drill on a removed member fenced the serving group](bug-restore-drill-fences-serving-group.md)
- [A restore dropped an empty multipart object that 0.3.0 had re-encrypted](bug-restore-drops-reencrypted-empty-multipart-object.md)
- [A restore duplicated a re-encrypted upload of 0.1.0](bug-restore-duplicates-reencrypted-upload-of-format-1.md)
- [After the restore of a first backup, check-erased did not ask for the backups](bug-restore-forgets-its-backup.md)
- [`finish-restore` was slow for a key with thousands of uploads](bug-restore-is-slow-for-a-hot-key.md)
- [`finish-restore` failed if the backup was taken while a metadata disk was full](bug-restore-keeps-index-full.md)
- [`restore --until` listed an object as without bytes that `finish-restore` repaired](bug-restore-lists-repairable-object.md)
- [A restore loses a copy of an object onto itself](bug-restore-loses-copy-onto-itself.md)
- [A restore lost the empty objects that followed the backup](bug-restore-loses-empty-objects.md)
- [A restore reported the discarded attempt of an acknowledged PUT as `failed`](bug-restore-reports-acknowledged-put-as-failed.md)
- [A restore changes which of two concurrent uploads is current](bug-restore-swaps-concurrent-uploads.md)
- [The restore of an unfinished adoption revived a deleted bucket](bug-restored-adoption-revives-deleted-bucket.md)
- [A restore brought back the pause of background work](bug-restored-pause.md)
- [After a restore, the parts of a deleted object stayed on the disks](bug-restored-upload-outlasts-its-object.md)
- [A `--deny-destroy` key overwrote objects while versioning was suspended](bug-restricted-key-with-suspended-versioning.md)
- [Two retired nodes that were switched off disabled the outcome `incomplete`](bug-retired-nodes-disable-incomplete.md)
- [An active node was called retired](bug-retired-verdict-for-active-node.md)
- [A restarted metadata group waited for dead nodes whose addresses were reused](bug-reused-addresses-block-restarted-group.md)
- [A revoked key finished its requests](bug-revoked-key-finishes-requests.md)
- [The rollback check ignored a witness that had been down](bug-rollback-check-ignores-returned-witness.md)
- [`restore --until` dropped an object that was later copied onto itself](bug-rollback-drops-self-copy.md)
- [The status was `SAFE` while a metadata node was down](bug-safe-with-learner-down.md)
- [A salvaged upload gets another version ID (open)](bug-salvage-changes-version-ids.md)
- [The limit on buckets kept a restore from ending](bug-salvage-exceeds-bucket-limit.md)
- [A restore changed the ETag, parts and checksum of a multipart object](bug-salvage-joins-multipart-object.md)
- [A restore dropped user metadata whose names begin with salvage-](bug-salvage-metadata-dropped.md)
- [A re-encrypted multipart upload lost its checksum in a restore](bug-salvaged-reencryption-loses-checksum.md)
- [The scrub of a small store never ended](bug-scrub-never-ended.md)
- [A test failed with "use of closed network connection" after status 200](bug-sdk-closes-connection.md)
- [An acknowledged copy was placed behind a write that had been abandoned before it](bug-second-abandoned-write-discards-a-copy.md)
- [After two re-encryptions and two restores, an overwritten upload became current](bug-second-reencryption-reorders-uploads.md)
- [A restore to a later time dropped versions that the first restore had copied](bug-second-restore-drops-versions.md)
- [A second restore duplicated a re-encrypted upload of 0.1.0](bug-second-restore-duplicates-reencrypted-upload-of-format-1.md)
- [A second restore duplicated re-encrypted uploads](bug-second-restore-duplicates-reencryption.md)
- [A second restore lost an upload of 0.1.0 that had the content of an older version](bug-second-restore-loses-reverting-upload-of-format-1.md)
- [A member downloaded the whole index again after installing it](bug-second-snapshot-download.md)
- [A refused second start made the running member discard its index](bug-second-start-removes-checkpoints.md)
- [A copy onto itself differed from the manual](bug-self-copy-answers.md)
- [A copy onto itself evaded a key's restrictions](bug-self-copy-evades-restrictions.md)
- [A large copy onto itself outlasts the client's read timeout (open)](bug-self-copy-outlasts-read-timeout.md)
- [A proxy that removed a signed `Expect` header caused 403](bug-signed-expect-header.md)
- [Two tests of slow clients failed on a machine that had carried much loopback traffic](bug-slow-client-tests-depend-on-kernel-cache.md)
- [With one slow clock and one member down, a new backup was 20 hours old](bug-slow-clock-and-stopped-member-misreport-ages.md)
- [A write under a slow clock made `undo` silently skip a key](bug-slow-clock-backdates-history.md)
- [A learner with a slow disk was never promoted under steady writes](bug-slow-learner.md)
- [With one slow voter, no leader was elected](bug-slow-voter-prevents-election.md)
- [Slow data disks made every write fail](bug-slow-witness-discarded.md)
- [The gate ended a small overload too early](bug-small-overload-ends-too-early.md)
- [A snapshot from a follower that was ahead of the leader stopped the group](bug-snapshot-ahead-of-leader.md)
- [The source of a snapshot can stop uploads (open)](bug-snapshot-source-fills-disk.md)
- [The receiver of a snapshot never left a source with a hung disk](bug-snapshot-stays-with-hung-source.md)
- [A write during a sole member's slow period expired at the next forward step](bug-sole-clock-steps-expire-new-object.md)
- [A sparse ballast file held no space](bug-sparse-ballast.md)
- [`partNumber` and GetObjectAttributes disagreed](bug-sparse-part-numbers.md)
- [A spool on a tmpfs got the gateway killed](bug-spool-in-memory.md)
- [A surviving member's copy lacked acknowledged writes](bug-stale-backup-lacks-log-tail.md)
- [`backup --allow-stale` copied the cluster of a stale `--meta` entry](bug-stale-backup-of-other-cluster.md)
- [A stale disk revived objects of release 0.1.0 that were deleted before the backup](bug-stale-disk-revives-format-1-objects.md)
- [One stale `--meta` entry selected another cluster](bug-stale-meta-entry.md)
- [A stalled spool disk blocks its transfers (open)](bug-stalled-spool.md)
- [`status` said "start them again" of members that ran with a corrupt index](bug-status-calls-corrupt-members-stopped.md)
- [During a restore, status called unsearched disks safe to switch off](bug-status-gives-up-unsearched-disks.md)
- [A stopped mirror's report covered later deletes after a clock correction](bug-stopped-mirror-covers-later-deletes.md)
- [A stopping gateway dropped a write without an answer](bug-stopping-gateway-drops-write.md)
- [A third restore duplicated a re-encrypted upload](bug-third-restore-duplicates-reencrypted-upload.md)
- [A TLS alert made an abandoned request look new](bug-tls-alert-hides-delay.md)
- [A torn sector could damage acknowledged records](bug-torn-sector.md)
- [A transfer waited without a timeout for its source's verification](bug-transfer-waits-for-verification.md)
- [The request log cut the source of a copy](bug-truncated-copy-source-in-log.md)
- [A member with a truncated or missing table exited at every start](bug-truncated-table-never-replaced.md)
- [A witness of an unconfirmed term fences the newer disks](bug-unconfirmed-witness-fences-newer-disks.md)
- [A data node's metrics omitted the requests that its transport refused](bug-uncounted-transport-refusals.md)
- [A full undo after `--deletes-only` kept an overwrite with the same MD5](bug-undo-after-deletes-only.md)
- [An `undo` after a restore took back uploads from before its time](bug-undo-after-restore-hides-uploads.md)
- [`undo` missed a removed version below a backdated write](bug-undo-below-backdated-version.md)
- [An undo published an object that its owner had just made private](bug-undo-concurrent-acl-change.md)
- [An undo overrode a client that had just removed the newest version](bug-undo-concurrent-version-removal.md)
- [`undo` kept an overwrite with the same MD5 digest](bug-undo-ignores-equal-md5.md)
- [`undo` did not restore a key whose tags had changed often](bug-undo-keeps-damage-after-retagging.md)
- [`undo` kept later changes of tags and ACLs](bug-undo-keeps-tags.md)
- [An undo misjudged the period that a restore had lost](bug-undo-misjudges-lost-period.md)
- [`undo` silently made an object private, and each rerun added a version](bug-undo-public-acl.md)
- [An undo published an object that was private at its time](bug-undo-publishes-unknown-acl.md)
- [`undo` silently chose the version before a removed one](bug-undo-removed-version.md)
- [`undo` took a delete that was repeated after a restore for a new one](bug-undo-repeated-delete.md)
- [A repeated `undo` added its versions again after a re-encryption](bug-undo-rerun-after-reencryption.md)
- [The rerun of an interrupted `undo` printed a time that did not reverse it](bug-undo-reversal-time.md)
- [After a restore, an undo made a deleted version current](bug-undo-reverts-past-lost-delete.md)
- [A slow clock at a restore let an undo revive a deleted object](bug-undo-slow-clock-at-restore.md)
- [Unknown access key IDs fetched a bucket's whole record](bug-unknown-keys-fetch-bucket.md)
- [SAFE counts damage that nobody has noticed](bug-unnoticed-damage-counts.md)
- [A node that accepted no connection counted as a copy](bug-unreachable-node-counted-as-copy.md)
- [An unreadable deletion file prevented the start](bug-unreadable-deletion-file.md)
- [An unreadable page counted as erased](bug-unreadable-page-counted-as-erased.md)
- [A data node exited if the first `--meta` name did not resolve](bug-unresolvable-first-meta-entry.md)
- [An archive that could not be restored was reported as current](bug-unrestorable-archive-reported-current.md)
- [A down node that no salvage had searched was called safe to switch off](bug-unsearched-node-safe-to-switch-off.md)
- [Retention removed the last intact checkpoint in favour of a damaged one of release 0.3.0](bug-unverified-checkpoint-expires-intact-one.md)
- [A rollback of metadata disks lost acknowledged writes unnoticed](bug-unwitnessed-rollback.md)
- [An acknowledged If-Match PUT stayed behind, also with --keys](bug-update-after-a-return-stays.md)
- [An upgrade stalled a running archive of the older release](bug-upgrade-stalls-archive.md)
- [An upload that was dropped twice in one restore was salvaged only once](bug-upload-dropped-twice.md)
- [The expiry of a completed upload left its key in the Raft log](bug-upload-expiry-logs-an-erased-key.md)
- [`member verify` passed a member whose files it had not read](bug-verification-that-did-not-run.md)
- [`member verify` never ended if all indexes differed](bug-verify-waits-without-majority.md)
- [A user's text became a further field of a Version 2 URL](bug-version-2-field-injection.md)
- [`check-erased` printed a `--versions-gone` time too early](bug-versions-gone-printed-too-early.md)
- [Writes failed while the leader was cut off from the data nodes](bug-witness-behind-partial-partition.md)
- [Writes were acknowledged into an unlinked segment](bug-writes-to-unlinked-segment.md)
- [A sole member's wrong clock at `init` made lifecycle rules early or late](bug-wrong-clock-at-init.md)
