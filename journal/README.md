# Design decisions

Each entry states a problem, the options with their measurements, and the wrong guesses. An entry describes the code of its
commit, and the [manual](../docs) describes today's. "The main job" is the benchmark of 60 GETs to 8 PUTs with skewed keys.

[Verdicts](verdicts.md) tabulates what each mechanism gains by itself, and which ones were rejected or deleted.
[bugs/](bugs/README.md) has an entry for each bug: how it showed, its cause, its fix and its test.

These are the key decisions. [All entries](entries.md) lists the smaller ones too.

| Area | Decisions |
|---|---|
| Consensus | [The Raft driver](raft-driver.md), [Quorum reads](quorum-reads.md), [Leader failover](leader-failover.md), [One cluster time](cluster-time.md), [Abandoned writes](attempt-rule.md) |
| Recovery | [The recovery log](recovery-log.md), [Its backpressure](log-backpressure.md), [An exact restore](exact-restore.md), [Taking back a mistake](forward-restore.md), [Raising the format](format-upgrade.md), [Format 6](format-6.md) |
| The index | [Its layout](index-layout.md), [Its size](index-size.md), [The serial path of a commit](apply-path.md), [An index that exceeds memory](index-beyond-memory.md) |
| Placement | [The planner](placement-planner.md), [Counting copies from evidence](safety-from-evidence.md), [The reconcile loop](reconcile-loop.md), [Surviving a zone](zone-failover.md) |
| Data nodes | [Segment writes](segment-writes.md), [One queue for each disk](disk-queue.md), [The flash cache](flash-cache.md), [The upload log](upload-log.md), [Write slots](write-slots.md), [The disks' time](disk-time.md) |
| Stored bytes | [Erasure coding](erasure-coding.md), [Sealed blobs](sealed-blobs.md), [Copies that share blobs](shared-copies.md), [Proof of erasure](proof-of-erasure.md) |
| Gateways | [The transport](transport.md), [The HTTP server](http-server.md), [Admission control](admission-control.md), [Fair shares](fair-shares.md), [Slow clients](slow-clients.md) |
| S3 features | [The S3 subset](s3-subset.md), [Policies](policy-evaluator.md), [Events](event-delivery.md), [The mirror](mirror.md) |
| Tests | [Deterministic simulation](simulation.md), [Checking histories](history-checker.md), [Emulated hard disks](emulated-hard-disks.md) |
| Measurements | [Releases side by side](performance-tables.md), [The fleet](fleet.md), [Where a fleet's time goes](time-of-a-fleet.md), [The waits of a request](waits-of-a-request.md), [A fleet's size](fleet-sizing.md) |
