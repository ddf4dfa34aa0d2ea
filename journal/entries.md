# All entries

[The key decisions](README.md) are a shorter list, and [bugs/](bugs/README.md) has its own.

## The recovery log

- [The recovery log and the commit core](recovery-log.md)
- [The tail file of the recovery log](tail-file.md)
- [Choosing the log nodes](log-nodes.md)
- [Segments and checkpoints on the data nodes](segments-and-checkpoints.md)
- [An exact restore, and salvage as an export](exact-restore.md)
- [When a restore may call an index exact](end-of-the-log.md)
- [Taking back a mistake without rewinding the index](forward-restore.md)
- [Keeping every entry of the recovery log](log-backpressure.md)
- [What "can restore" rests on](recoverability-audit.md)
- [The replay of a restore](replay-speed.md)

## Erasure coding and copies

- [Erasure coding](erasure-coding.md)
- [The planner and the encoder of stripes](stripe-encoder.md)
- [Reads and audits of coded blobs](coded-reads.md)
- [Storage classes](storage-classes.md)
- [Copies that share blobs](shared-copies.md)

## Events, access and locks

- [Deliver events from queues in the index](event-delivery.md)
- [One policy evaluator](policy-evaluator.md)
- [Session tokens](session-tokens.md)
- [Limits for each access key](rate-limits.md)
- [Object Lock, and which clock ends a retention](object-lock.md)
- [Quotas and inventories](quotas-and-inventory.md)

## Consensus and commits

- [The Raft driver: threads, packing, reads and elections](raft-driver.md)
- [Leader failover](leader-failover.md)
- [Empty and old disks in the metadata group](raft-recovery.md)
- [Forked logs and corrupt checkpoints](forked-logs.md)
- [Snapshots, log retention and backups](raft-snapshots.md)
- [Reads in three round trips](quorum-reads.md)
- [Batching and retries in the metadata client](metadata-client.md)
- [Invariant I6 behind a proxy](delayed-mutations.md)
- [Which mutations a resumed gateway refuses](pause-detection.md)
- [Raising the format of a running cluster](format-upgrade.md)
- [Arrival times decide the conflicts of I6](arrival-times.md)
- [A large write that a later one overtakes](backdated-writes.md)
- [A member whose index differs](divergent-member.md)
- [Pacing, measured alone](pacing-alone.md)
- [One cluster time](cluster-time.md)
- [Record the result of each change](change-records.md)
- [The attempt rule, and which mechanisms of I6 it replaces](attempt-rule.md)
- [A leader that is lastingly slow](slow-leader.md)
- [A fleet that reconnects at once](reconnect-storm.md)

## The index

- [The layout of the index](index-layout.md)
- [Commits and lookups in the index](index-throughput.md)
- [The serial path of a commit](apply-path.md)
- [Where a metadata member's time goes](metadata-time.md)
- [An index that exceeds memory](index-beyond-memory.md)
- [Bounding the work of commands and queries](index-bounds.md)
- [Erasing deleted keys and metadata](index-erasure.md)
- [Version and upload IDs that cannot be guessed](public-ids.md)
- [Cold starts of a large index](index-cold-starts.md)
- [Listings after a mass deletion](listing-gaps.md)
- [The speed of the lifecycle scan](lifecycle-scan.md)
- [Separating the replicated rules from the storage](index-packages.md)
- [Sorted writes instead of Pebble's indexed batch](sorted-writes.md)
- [The memory of a metadata node that is built with cgo](metadata-memory-with-cgo.md)
- [Copying the index to a new member](snapshot-transfer.md)
- [A share of the lookups for each member](lookup-shares.md)
- [The log in flight to a member that catches up](catch-up-window.md)
- [Reading rows straight from the table files](table-reads.md)
- [Slowing the leader for its followers](follower-backpressure.md)
- [Huge pages and the heap limit of a metadata node](huge-pages-and-the-heap-limit.md)
- [Keeping every table of a large index open](open-index-tables.md)
- [The size of the index and of its memory](index-size.md)
- [Long operations on a large index](long-operations.md)

## Placement and repair

- [Placement planner](placement-planner.md)
- [Controller and placement map](controller.md)
- [Counting copies from evidence](safety-from-evidence.md)
- [The reconcile loop](reconcile-loop.md)
- [Joins and repairs with full-size photos](background-bandwidth.md)
- [Which directory may become a node](node-directories.md)
- [Even bytes](even-bytes.md)
- [Where a repair goes while disks are joining](repair-during-joins.md)
- [A killed data node's delayed heartbeat](delayed-heartbeats.md)
- [A status that says what clients see](status-for-clients.md)
- [Failure domains as one path](failure-domains.md)
- [Reading from the local zone without caching each blob three times](zone-local-reads.md)
- [Surviving a zone in a time that ignores the fleet](zone-failover.md)
- [Changing the replica count](replica-count.md)

## Data nodes

- [The data node's blob index](blob-index.md)
- [Segment writes: zero fill and direct I/O](segment-writes.md)
- [Deletions and the return of space](space-reclamation.md)
- [Verifying the medium and not the page cache](medium-reads.md)
- [The data node's memory](data-node-memory.md)
- [The read path](read-path.md)
- [Large reads from the disk](cold-reads.md)
- [The interval between commits](commit-spacing.md)
- [Erasing the bytes of deleted blobs](record-erasure.md)
- [One queue for each disk](disk-queue.md)
- [Fewer flushes on a hard disk](disk-flushes.md)
- [Erasing a retired disk](retired-disks.md)
- [Compaction of a nearly full hard disk](compaction-on-hard-disks.md)
- [The speed of a repair on hard disks](repair-speed.md)
- [A flash cache in front of each disk](flash-cache.md)
- [Commits and reads on a busy hard disk behind flash](hard-disk-commits.md)
- [A full upload log](full-upload-log.md)
- [Uploads on the SSD first](upload-log.md)
- [Where the hard disks' time goes](disk-time.md)
- [Hard disks on other feeds, and beyond their capacity](disk-overload.md)
- [Write slots, and frames on busy disks](write-slots.md)

## Gateways and the transport

- [Transport](transport.md)
- [Writing through partial partitions](partial-partitions.md)
- [Routing around failed and late data nodes](routing-around-data-nodes.md)
- [Writing 2 MiB objects](large-writes.md)
- [Sealed blobs](sealed-blobs.md)
- [Which HTTP server](http-server.md)
- [Hashing, caching and writing bytes in the gateway](gateway-transfers.md)
- [Admission control in the gateway](admission-control.md)
- [Carrying slow clients](slow-clients.md)
- [Closing a listener behind nginx](listener-close.md)
- [A request log that no request waits for](request-log.md)
- [The S3 subset, and refusing the rest](s3-subset.md)
- [Timing the other S3 operations, and copying an object onto itself](s3-copy.md)
- [The cost of refusals](refusal-pacing.md)
- [Growing the descriptor table at the start](descriptor-table.md)
- [Slabs in the blob cache](cache-slabs.md)
- [A gateway's garbage collections decide its highest rate](cache-marking.md)
- [Credit for the garbage collector](collector-credit.md)
- [Where release 0.3.0 had added CPU time to a small request](lookup-and-batch-decoding.md)
- [Pinning processes to cores](core-layout.md)
- [Parking idle connections](connection-parking.md)
- [Pacing the calls of a busy gateway](call-pacing.md)
- [Writing sealed payloads outside TLS](payloads-outside-tls.md)
- [Hedged writes on saturated disks](write-hedges.md)
- [One rule for a gateway's queues](gateway-queues.md)
- [Bytes in flight on a gateway's link](bytes-in-flight.md)
- [Refusals and photos on a saturated CPU](saturated-cpu.md)
- [Shedding reads and writes in proportion](proportional-shedding.md)
- [Transfers with clients on a congested link](congested-link.md)
- [Choosing replicas by their disks' queues](replica-choice.md)
- [Telling a stalled disk from a busy one](write-stalls.md)
- [Which mechanisms of the transport pay](transport-mechanisms.md)
- [The low-water mark pays after all](low-water-mark.md)
- [Small gains add up](small-gains-add-up.md)
- [A signature determines the effect of its request](signature-coverage.md)
- [Keys that may not delete, or not destroy](restricted-deletes.md)
- [What a stalled request may hold](stalled-requests.md)
- [At a limit, finish the transfers in progress](finishing-slow-transfers.md)
- [Gateway optimizations that did not pay](gateway-deletions.md)
- [An adaptive request limit](adaptive-request-limit.md)
- [Writes through nginx on reused connections](nginx-keepalive.md)
- [Fair shares of access keys](fair-shares.md)
- [MD5 in vector lanes, and sealing behind it](md5-lanes.md)
- [Writing a part while its MD5 is computed](early-part-writes.md)
- [Settings that act on every small request](runtime-settings.md)
- [Where the time of a small request goes](small-request-costs.md)

## Operation and recovery

- [Restoring a backup that predates a rebalance](restore-after-rebalance.md)
- [Salvage](salvage.md)
- [An online audit without false findings](fsck.md)
- [Where the time of fsck goes](fsck-speed.md)
- [The console and its request rates](console.md)
- [The local cluster and the test harness](local-cluster.md)
- [A blocked standard error](blocked-logs.md)
- [An archive of the log](log-archive.md)
- [A mirror to a second site](mirror.md)
- [Disks that return after a restore](restore-late-disks.md)
- [A restored cluster is closed](restore-closed-cluster.md)
- [Deleted or lost](restore-deleted-or-lost.md)
- [Copying salvaged uploads back](restore-copy-back.md)
- [Undo](undo.md)
- [Re-encryption](re-encryption.md)
- [Proof that deleted data is gone](proof-of-erasure.md)
- [A cache that cannot serve a private photo](public-cache.md)
- [Service discovery for Prometheus](service-discovery.md)
- [Reloading the secret, and a read-only credential](secret-reload.md)
- [Keeping keys apart at a foreign store](mirror-foreign-keys.md)

## Tests

- [Deterministic simulation](simulation.md)
- [The gateway in the simulation](simulated-gateways.md)
- [Checking histories under faults](history-checker.md)
- [Recovery under the fault schedule](recovery-under-faults.md)
- [Checks beyond the bounds of P1](checks-beyond-the-bounds.md)
- [The load generator](load-generator.md)
- [Dependable tests](dependable-tests.md)
- [The history check of release 0.6.0](history-check-of-0.6.0.md)
- [What the fixes of release 0.6.0 cost the main job](cost-of-the-fixes-0.6.0.md)
- [What is shared, and what only looks alike](shared-mechanisms.md)
- [Emulated hard disks](emulated-hard-disks.md)
- [Simulating the recovery log](simulated-recovery.md)
- [Restores and power losses as ordinary faults](restores-as-faults.md)

## Measurements and checks

- [The inputs and calculations of the fleet's size](fleet-sizing.md)
- [What each small mechanism saves by itself](small-mechanisms-alone.md)
- [Measurements of releases 0.2.0 to 0.5.0](performance-tables.md)
- [The baseline](baseline.md)
- [Checking release 0.2.0](checks-of-release-0.2.0.md)
- [A reading of the code against its promises](code-review.md)
- [CPU for each small request](cpu-per-request.md)
- [The fleet on separate machines](fleet.md)
- [A gateway's CPU for each request, and its latency near saturation](gateway-cpu.md)
- [Throughput with 2 MiB objects](large-objects.md)
- [The figures of release 0.1.0](performance-0.1.0.md)
- [Checking release 0.3.0](checks-of-release-0.3.0.md)
- [Running the systemd units and the image](units-and-image.md)
- [Release 0.3.0 beside 0.2.0](performance-0.3.0.md)
- [An independent history check of release 0.4.0](history-check-of-0.4.0.md)
- [An independent review of the changed tests](review-of-changed-tests.md)
- [Review of the changed recovery tests, and of the commit core](review-of-changed-tests-0.5.0.md)
- [Review of the changed tests of release 0.6.0](review-of-changed-tests-0.6.0.md)
- [Review of the changed fault tests](fault-test-review.md)
- [The recovery log beside release 0.4.0](performance-0.5.0.md)
- [Storage code compared with Linux, Pebble and etcd raft](checks-against-linux-pebble-and-raft.md)
- [CPU behind the gateway's HTTP server](cpu-behind-the-gateway.md)
- [What is left of a gateway's CPU, and what makes its tail](gateway-roofline.md)
- [History check of release 0.5.0](history-check-of-0.5.0.md)
- [Checks of events, policies, sessions, locks, quotas, inventories and shared copies](checks-of-the-pipeline-features.md)
- [Where the time of a fleet goes](time-of-a-fleet.md)
- [Where the time goes at 940b3608](time-at-full-size.md)
- [The waits of a request at full size](waits-of-a-request.md)
