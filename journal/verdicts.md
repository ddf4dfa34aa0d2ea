# Verdicts

These tables give the outcome of the decisions in the [journal](README.md), and what each gains by itself.

Source paths are below `internal/`, except those of tests and scripts. A dash under "Gain by itself" means that the decision was
not made for speed, and one under "Source" that the code no longer exists.

## Recovery, time and zones

| Decision | Verdict | Gain by itself | Source |
|---|---|---|---|
| [The recovery log](recovery-log.md) | Committed entries are synced on log nodes before any response depends on them. A cold start seals by epoch. | - | `meta/commit` |
| [The tail file](tail-file.md) | A ring of checksummed frames, on the hard disk or an SSD. | On an SSD, the median PUT falls from 155 to 100 ms. | `data/logtail` |
| [Log nodes](log-nodes.md) | The controller chooses and replaces them. | - | `meta/lognodes` |
| [Segments and checkpoints](segments-and-checkpoints.md) | They are sealed blobs in index tables of their own. | - | `meta/logchain` |
| [The exact restore](exact-restore.md) | It replays the log, and salvage only exports. This supersedes the copy back. | - | `meta/restore` |
| [The end of the log](end-of-the-log.md) | A restore is exact only on evidence from the data nodes. The entry proves what cannot be detected. | - | `meta/restore` |
| [The forward restore](forward-restore.md) | `--until` compares two indexes and commits the differences. | - | `ops/rewind` |
| [Cluster time](cluster-time.md) | The leader dates each entry. | - | `meta/clustertime` |
| [Change records](change-records.md) | One function changes every version. Only buckets that need the record pay for it. | The full record costs 15% of the apply path. | `meta/index/apply/mutation.go` |
| [The attempt rule](attempt-rule.md) | The index refuses a request whose client has retried. Seven older mechanisms of I6 are still needed. | It costs 2.6 µs of CPU for each write. | `meta/index/apply/attempts.go` |
| [nginx on reused connections](nginx-keepalive.md) | Select a gateway, then upload and confirm on one connection. | With TLS, 4,200 PUTs/s against 200. | `gateway/proxy` |
| [Failure domains](failure-domains.md) | One path of zone, rack, host and node. | - | `cluster/ring/domain.go` |
| [Zone-local reads](zone-local-reads.md) | Reads prefer the local zone, and each blob stays in one flash cache. | 0.1% of read bytes cross zones, or 14% with flash. | `gateway/dataclient` |
| [Zone failover](zone-failover.md) | A gateway's pings and the leader's heartbeats detect a lost domain as a whole. Standby partitions were rejected. | At 30 nodes, the slowest PUT takes 0.45 s instead of 2.9 s. | `gateway/dataclient` |
| [A slow leader](slow-leader.md) | A leader that is lastingly slower than a majority hands over. | With syncs of 200 ms, the PUT p99 falls from 0.5 s to under 25 ms. | `meta/consensus/replica` |
| [A reconnect storm](reconnect-storm.md) | Handshakes are bounded, and abandoned ones are skipped. | - | `cluster/rpc` |
| [Fair shares](fair-shares.md) | Each access key has a window of cost that follows the latency of the lighter keys. | Beside 16 clients of DeleteObjects, another key's PUT p99 falls from 350-827 to 123-138 ms. | `gateway/admission` |
| [The replica count](replica-count.md) | N stays the guaranteed count, and partitions gain and lose owners by ordinary moves. | - | `cluster/ring` |
| [Erasure coding](erasure-coding.md) | Stripes of whole blobs, in which each slot is a partition. Only the ring and the index's rules are built. | - | `cluster/stripecode` |
| [The upload log](upload-log.md) | A replica is acknowledged from the SSD, and reaches the hard disk in large writes that yield to reads. | The median PUT falls from about 190 ms to under 20 ms. | `data/blobstore` |
| [Write slots](write-slots.md) | Gateways write to half of the busy hard disks at a time. | At 450 requests/s, the disks are 79% busy instead of 90%, with the paced frames. | `gateway/dataclient` |
| [MD5 in vector lanes](md5-lanes.md) | Up to eight uploads share a core, and sealing runs beside the hash. | Together they halve a gateway's user time for a PUT of 2 MiB. | `base/md5lanes` |
| [Settings of the runtime](runtime-settings.md) | Only huge pages for the code are kept. Profile-guided optimization gains nothing. | 2% of the CPU time. | `base/hugepages` |
| [Secrets at run time](secret-reload.md) | Processes follow the secret file, and a read-only credential is a second certificate of the same secret. | - | `cluster/rpc` |
| [Keys at a foreign store](mirror-foreign-keys.md) | The mirror tests a store before it trusts it with a form of key. | - | `ops/mirror` |
| [Simulating the recovery log](simulated-recovery.md) | The simulation runs the production core, and a restore is an ordinary fault. | - | `test/simulation` |
| [Restores as faults](restores-as-faults.md) | Real processes lose their metadata disks and unsynced writes under load. | - | `test/faults` |

## Erasure coding, events, access and locks

| Decision | Verdict | Gain by itself | Source |
|---|---|---|---|
| [The encoder](stripe-encoder.md) | The leader chooses the members of stripes, and data nodes encode them. | - | `meta/stripeplan`, `data/encoder` |
| [Coded reads](coded-reads.md) | A gateway reads a blob's own fragment, and decodes only if that node is down or hung. | - | `gateway/dataclient` |
| [Shared copies](shared-copies.md) | A copy shares its source's blobs, and is rewritten later to erase the source's name. This supersedes [the copy onto itself](s3-copy.md). | A copy of 1 GiB takes 11 ms instead of 3,400. | `meta/index/apply/shared_blobs.go` |
| [Event delivery](event-delivery.md) | Each destination has a queue in the index, which the leader sends. | - | `meta/notify` |
| [The policy evaluator](policy-evaluator.md) | One function decides every access, and a write names the policy version that allowed it. | - | `gateway/s3/policy` |
| [Object Lock](object-lock.md) | One guard covers every removal, and a retention ends by the uptime as well as the date. | - | `meta/index/apply` |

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
