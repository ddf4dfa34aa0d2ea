# Reads and audits of coded blobs

[The design](erasure-coding.md) chose stripes of whole blobs so that a healthy read takes one seek. This entry covers how a gateway keeps that promise, when it decodes instead,
how the tools treat stripes, and what the whole feature measures.

## Finding the stripe

A manifest does not change when its blobs are coded, so the gateway needs a second lookup.

| Option | Verdict |
|---|---|
| The stripes in the answer of the quorum read | It saves a round trip, but every HEAD and every hit in the gateway's cache would pay two row reads for each blob |
| A read through ReadIndex | Coded reads would stop during an election, and the leader would see all of them |
| **Any member, without a barrier (chosen)** | A wrong answer only costs time: the tags verify the bytes, and a replaced stripe stays for a grace period |

The lookups are batched, and spread over the members that answer quickly. A round that fails asks again linearizably, for a blob of any class, because a long download may have begun before the transition.
A new stripe restarts the read's timeouts, at most three times. A cluster without groups never asks, and neither does a blob below 256 KiB. In a loop of 50,000 reads of a replicated blob from a fake node,
the commit before took 1.59 to 1.68 s of CPU time and the commit after 1.57 to 1.69 s, with 14 allocations for each read in both.

## When to decode

A replicated read avoids every suspect node, because another replica costs the same. The same rule would turn each late call on a busy hard disk into seven, which makes more calls late.
So the plan in `dataclient/stripe_read.go` tells two kinds of node apart:

- A node that is down, has just failed a call, is in a silent zone, or has completed nothing for twice the usual late delay is replaced at once. Its work only moves.
- A node that is late, or refuses for overload, while it completes other calls is replaced within a budget. A replacement is charged as seven hedges, which bounds the further reads to 6%.

A node that was written off is still asked if the others do not suffice, so a false verdict on a slow machine costs reads and no error. Each fragment is read by the ordinary plan with one holder,
in a goroutine, which reuses its health tracking and its retry after a bad tag. The other shards travel inside TLS, because no tag of this blob covers them, and they do not enter a flash cache.
Their memory comes from one semaphore with a sixteenth of the gateway's budget.

Hedging while the other disks are idle was left out at first, [which was a bug](bugs/slow-disk-fails-coded-reads.md). At saturation, 0 to 19 of about 5,000 reads were decoded.

## The tools

`fsck` meets a stripe once for each member, in unrelated batches. Reading all twelve fragments each time would read the disks seven times, and a set of the visited stripes would not fit in memory.
So a blob owns its fragment, and the first member that still lives in the stripe owns the parity. The design also had `--deep` encode each stripe again. That was dropped: it would pull every byte through one host,
and the parity's CRC in the index already comes from buffers that the encoder has verified.

After `restore --accept-loss`, the index names replicas that a later transition has released. `object drop-lost` would have dropped a day's transitions, which are old photos, as lost.

| Option | Verdict |
|---|---|
| Drop them, and let salvage export them | Nothing is lost, but the photos leave their bucket and lose their version IDs |
| Put the bytes back under their old IDs | The floor refuses those IDs (I4) |
| Add the found stripes to the index | The restored map may lack their groups, and no owner has acknowledged them |
| **Store the version again, as a re-encryption does (chosen)** | It needs no new command, and the version's class queues the new blobs |

The search is part of the walk for losses, so no order of commands can drop such a version, and the preview of a restore is right too. It runs only once a blob of at least 256 KiB is missing.
Salvage would then export the former bytes as a lost upload. It skips an upload from a stripe that predates the backup, if a version of its key has the same size and MD5.

A reconstructed fragment has no name and no salt, because parity covers no label. Salvage cannot export such a blob. Labels in the parity would fix that, but would keep a deleted photo's salt on five more disks.

## Measurements

`scripts/bench-coding.sh` ran with 800 photos on 15 emulated disks in three zones, with 16 cores of an idle AMD EPYC guest for each store. [The manual](../docs/erasure-coding.md#measurements) has the three runs of each.

- **Originals reached only 64 to 84% of the replicated rate**, although they took as many seeks. Those runs had 400 originals, and one disk was 90 to 94% busy at a mean of 66 to 75%.
  With 1,500 originals, on disks slowed threefold so that four shared cores sufficed, the rates were 183 to 187 against 222 to 225, or 83%. That is the price of having no choice of disk:
  60 clients that pick among 15 queues at random keep 60 / 74 of them busy. Up to 6 of those 2,700 reads got `SlowDown`, where the replicated ones had none.
- **A first run of that comparison gave 119 against 163.** It began while the nodes still erased the released replicas. The script now waits for that.
- **The files held 2.05 bytes for each live byte at first**, against 1.82 in blobs. The rest was each disk's reserve, its tail file and replicas that awaited erasure. The first two are constant, and the script leaves them out.
  Up to 0.08 remained after the wait, and was not traced.
- **MinIO's 34 to 37 originals a second** took over 50 seeks each, since concurrent reads interleave on its disks and the emulation evicts its metadata. One client alone took 11 seeks and 26% of the disks' time,
  which would allow about 160 a second. The comparison holds against that bound too.
- The script runs MinIO as one process, which spares it the network.

Seeds 1 and 3 of `TestHistoryUnderCoding` under `scripts/run-faults.sh` had 82 faults, among them losses of a zone and a host, and 122 file systems that lost unsynced writes. None of their 606,840 answers was wrong.
Seed 2 ended in the harness before its check: on overloaded cores, the leader refused a `member remove` because a member had not yet recovered from a rollback.

## Summary of the measurements

`scripts/bench-coding.sh replicated|coded|minio feed originals main-job` ran on 15 [emulated hard disks](../docs/bench.md) in three zones, without caches, with 800 photos in four renditions and 60 clients.
Each store had 16 cores of an AMD EPYC guest. MinIO 2025-01 had the code 9+6, which also survives a zone and a disk. The ranges cover three runs.

| | Three replicas | Coded with 7+5 | MinIO |
|---|--:|--:|--:|
| Uniform reads of all renditions, a second | 1,915–2,013 | 2,058–2,063 | 220–234 |
| Seeks for each | 0.9 | 0.9 | 8.4–8.7 |
| Uniform reads of originals of 2 MB, a second | 642–676 | 432–542 | 34–37 |
| Seeks for each | 1.3 | 1.2–1.4 | 53–57, or 11 with one client |
| Main job of 60 GETs, 8 PUTs and 1 DELETE, requests/s | 1,492–1,538 | 1,450–1,487 | |
| Its p99 at 600 requests/s in ms: GET; PUT | 34–36; 212–239 | 41–45; 232–254 | |

Coded originals are slower than replicated ones on saturated disks, because a read cannot choose the shortest of three queues.

The step `zone-loss` destroys six of the disks. Every byte read back, and the other nine served 551 to 594 uniform reads a second. Six empty disks then received 3.3 to 3.8 GB in 43 to 46 s, beside 300 requests/s.
In the first 20 s, the p99 was 73 to 100 ms for GET and 299 to 342 ms for PUT. In the next 20 s it was 46 to 51 and 247 to 255 ms.

The steps `space delete` give the raw bytes for each live byte, here with 1,500 photos. The files exclude each disk's reserve and tail file.

| Cluster | In blobs | In files | After a quarter of the photos is deleted: in blobs | In files |
|---|--:|--:|--:|--:|
| Three zones, 7+5 | 1.82 | 1.90 | 1.82 | 1.84 |
| One zone with 15 racks, 7+3 | 1.56 | 1.57 | 1.56 | 1.57 |

## Further cases and limits

- The stripe of a coded blob comes from any member without a barrier, because it only says where to look. A read that then fails asks again through ReadIndex.
- An exact [restore](../docs/recovery.md) needs nothing further. After [`restore --accept-loss`](../docs/recovery.md#the-last-resort), the index may name replicas or stripes that have been replaced since the backup.
  `finish-restore` finds those blobs in the newer stripes, and stores their versions again on replicas, for which it needs free space. They are then coded again.

  Salvage needs a blob's name and salt, which only its own fragment has, and which a repair cannot reconstruct. An upload that the restored index lacks is therefore lost if the disk of
  that fragment has failed, or was down while the fragment was repaired or rewritten. Keep the [archive](../docs/recovery.md#back-up-the-index) current, and do not rely on `init --adopt`.
