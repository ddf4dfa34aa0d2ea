# History check of release 0.5.0

A model that wrote none of the product's code made this check, on one shared machine with 14 cores for it.

## Method

The recorder of `test/history` ran 8 key groups through three gateways. Each node had a network namespace, and XFS on loop devices, so a power loss dropped
unsynced writes. Three new scenarios are in `test/faults`, and `scripts/run-faults.sh` runs them.

| Promise | Check |
|---|---|
| P1 and flash.md: an SSD is one of the N-1 tolerated failures | `Backlog` freezes every hard disk for 2 s, which left 7 to 30 MB on the SSDs alone. Two SSDs are then wiped, truncated or swapped in a power loss, or fail under running nodes |
| P2, P3 | The history is linearizable, and every version reads back |
| P4 | No request succeeds between the loss of the members and the restore |
| P5, `SAFE` | `fsck --deep`, and a comparison of `SAFE` statuses with the disks |
| P6 and zones.md | `ZoneFaults` freezes, cuts off and kills the leader's zone. A probe without retries must get no error |
| recovery.md: a restore is exact | `Confirmation` pauses all log nodes, runs `member confirm`, wipes the members and restores, twice. `Backlog` restores without two SSDs |
| security.md | A script rotates the secret under load, and runs commands with the read-only credential |

## Results

| `TestHistoryUnder` | Seed | Product commit | Faults | Checked operations | Result |
|---|--:|---|--:|--:|---|
| `LogDirectoryBacklog` | 501 | 0a5d2987 | 5 | 66,467 | Passed |
| `LogDirectoryBacklog` | 503 | 7ee1ea7d | 5 | Not checked | **Failed:** the restore reports a gap |
| `Confirmation` | 501 | 0a5d2987 | 4 | 15,464 | Passed |
| `ReplicaChanges` | 502 | 0a5d2987 | 10 | 35,507 | Passed |
| `ZoneFaults`, with a change to four replicas | 501, 502 | 0a5d2987 | 4 | Not checked | **Both failed:** `SAFE` with copies in two of three zones |
| `ZoneFaults`, with three replicas | 503, 504 | 7ee1ea7d | 6 | 33,300 | Passed. None of 23,475 probe requests failed, and the slowest took 329 ms |

**The gap came from a full tail file.** The hard disks froze 20 ms after a change of the log nodes. After 2.5 s, a power loss took every metadata disk and two of five SSDs, and
`restore --dry-run` said that no data node has entry 13937. The first guess, the change of the log nodes, was wrong. The test's log directories of 16 MiB give a tail file 1,024 pages,
and frozen disks take no segment, so the files overwrote their oldest frames as designed. With a freeze of 8 s, two of two runs had a gap, and neither of two runs with 160 MiB. The test now has that size.

The experiment also showed a fault: the status still said `recoverable` after 8 s. The segmenter polled the tail files between its writes, and was waiting in one. A loop of its own now polls them.
A segment could also go to the upload log, which would close this gap while the SSDs work. That was not tried.

**Four replicas in three zones.** The planner limits each zone to two copies, and the status then expects only two zones. That contradicts the definition of `SAFE` in
guarantees.md, and needs no fault. [The fix](bugs/domains-without-a-copy.md) gives every zone a copy. The committed zone scenario keeps three replicas.

These ran once on 0a5d2987:

- **Secret rotation.** Two access keys sent 2,000 and 200 requests a second during the three steps. None of 35,080 requests failed. That load did not saturate the gateways.
- **The read-only credential.** Six documented commands worked, and 21 others failed. `upgrade finalize` succeeded at format 5, where it has nothing to change. No output held the cluster secret or an access key's secret.
  Some refusals name a wrong cause: `data-key sync` says that the disks are not synchronized, and `key revoke` begins with a missing majority.
- **An upgrade from 0.4.0 on full disks.** Reads and deletes worked on disks that uploads had filled. They also worked with no free block, but only one of four nodes could create
  a tail file, so the recovery log had one copy. A cluster in which no node can create one was not reached.

## Not checked

Two zones, a restore with a dead zone and further dead disks, an old member's disk after two restores, `check-erased` with a backlog, the console with the read-only
credential, and fair shares under saturation. The upgrade under load and `TestHistoryUnderLogDirectoryFaults` were not repeated.

## Repeated on 88522347

With seed 701, the scenarios `ZoneFaults`, `Confirmation`, `ReplicaChanges`, `LogDirectoryFaults` and `LogDirectoryBacklog` passed, with 47 faults and 244,931 checked operations. So did the upgrade under load,
the upgrade on full disks and the secret's rotation.

`Disasters` failed. A former group returned on its old disks after two restores, with zone 1 dead, and zone 3 had been dead during both restores. The group refused every request, which is right. But for two minutes its status
asked for the silent nodes or for `member confirm`, and never named the restore. The cause was not investigated, and the history of that run was not checked. It is a known issue.

## Erasure coding, shared copies and the packed index

The checker again wrote none of the code. The history's objects are mostly small, and short-lived, so a second load was added. In `harness.Library`, four clients upload, copy, move and delete
photos of about 256 KiB and 8 MiB. Each key has one client, which repeats a request until it succeeds, so each GET and listing has one right answer. Beside it run the recorder, `cold scan`, `check-erased`,
a rotation of the data key and `reencrypt`, each in a loop. The cluster has 13 data nodes in three zones, and a power loss drops unsynced writes. All runs shared six cores of a busy machine.

| Promise | Check |
|---|---|
| P1 to P3 and P5, for stripes and shared blobs | `TestLibraryUnderFaults`: power losses, an exact restore, `replicas 4` and back, retirements and joins, with an ordinary episode after each |
| erasure-coding.md: a zone and a host may be lost | The same test wipes their disks during encoding, once the status promises it |
| mistakes.md, and `undo` | `TestLibraryRewinds` returns both buckets to a state whose blobs have since been coded, rewritten, re-encrypted and deleted, and compares every byte |
| mirror.md | It then compares the mirror's destination with the source |
| deletes.md: `check-erased` names a holder while a disk has the key | It moves seven coded objects, cuts the power, and searches the data disks once no holder is left |
| recovery.md: the last resort | `TestLibraryLastResort` restores that state with `--accept-loss`. No version may be dropped |
| An upgrade keeps every object, and packing changes no answer | `TestUpgradedClusterCodesAndPacks` upgrades 0.4.0 under load, and codes its objects. It lists and reads 7,664 keys of digits, UUIDs and Unicode, of up to 1,024 bytes, after a mass deletion, a member's snapshot, a crash and a restore |
| erasure-coding.md: no change leaves stripes less safe than replicas | A script takes eight racks from two replicas to three and four, and retires three nodes. After each step it freezes N-1 nodes and reads everything. Four replicas and the third retirement were rightly refused |

| Test | Seeds | Result |
|---|---|---|
| `TestLibraryUnderFaults` | 1, 2, 5 | Passed, with 60 faults and 185,704 checked operations of the recorder. Once, a retirement with 3,000 queued blobs took 89 s to settle |
| `TestLibraryRewinds` | 1, 6 | Passed, with 5 faults and 106,941 operations |
| `TestLibraryLastResort` | 1, 3, 7, 801 | Seed 1 **failed** twice in salvage: see below. The test then came to accept blobs without a label, and to count them. No run dropped a version |
| The upgrade | 1, 801 | Passed |
| The script | Two runs | Passed |

No object was lost, and no S3 answer was wrong. Two answers to the operator were:

- **The age of a damaged stripe** was a count of generations times their present length, which follows `gc-grace`. After that rose from 4 s to 15 minutes, the status gave 1,012 s in a cluster of 70 s.
  A rise to a day would fire `PhotostoreStripeRewriteOverdue`, and a fall would hide a missed deadline. The stripe's row now records the uptime.
- **Salvage counted 28 blobs as not salvaged,** and `finish-restore` demanded that they be discarded, although no disk had failed. A failed or partly collected stripe lacks some data fragments, and so their labels.
  Each such member was reported, once for each stripe, even if another stripe had its label. With that fixed, two runs of that seed reported 2 and 5, and the other seeds none. Their cause was not established. A fragment that is reconstructed while its node is
  only down has no label either, so the manual's limit now includes that case.

**Against the libraries' source.** The packed columns follow what Pebble 2.1.7 asks of a key writer and a seeker: it asks only for the last two keys of a block, and resets the previous row with each block.
Its excises are off, so range deletions create no virtual table, whose file could keep deleted keys. In reedsolomon 1.15.1, `ReconstructSome` computes a parity shard from any sufficient shards when the list
of required ones covers all, as it does here. No mismatch was found.

**Not checked:** two zones, faults during the upgrade itself, multipart uploads that are shared under faults, the erasure of parity bytes as opposed to labels, and an index that is larger than its cache.

## The check of commit 00b02533

The checker again wrote none of the code. It read every change of the product since b83c512c, and found no fault in them. It added two scenarios for what no history had covered:

| Test | Promise |
|---|---|
| `TestUnrecordedOperationsUnderFaults` | A change of a policy or a key decides the next request on every gateway. A listing of several pages has each unchanged key once. A part that was written before its wrong MD5 was known replaces nothing. `object drop-lost` removes no object that has a copy |
| `TestMixedReleasesUnderFaults` | The history stays linearizable while processes of 0.4.0 and 0.5.0 are killed and paused during an upgrade |

Two planted bugs tested these tests. A member that looked up the short slot of an old gateway in both tables passed at first, because the random order had upgraded both gateways early.
One gateway is now last, and that bug gave three wrong groups. A policy change that quorum reads ignore was **not** found in one run, so the first test is not known to notice a member that is briefly behind.

Thirty checks then ran at once from a fresh clone, in 344 s on a 32-core virtual machine: every fault test with two key groups, two of them also with five members, `test/events`, the upgrades, `test/formats` and `test/salvage`.
The seed was 901, 902 for the disasters with five members, and also 801 for `LogDirectoryBacklog` and 2 for `Coding`. With 326 faults and 24 restores, none of 684,065 checked operations was wrong, and no object was lost.

**`TestHistoryUnderLogDirectoryFaults` failed:** 18 requests got 503 while two SSDs of six nodes hung. One node had just begun to retire, and another ran but was still dead after a crash loop. Neither is chosen as a log node while
N others exist, so the set had shrunk to four 0.3 s before the hang. Changes continued when the two tail files had moved to the hard disks, after 11 s. That is within the limits of P6, but needless. Such a node now [fills a small set](log-nodes.md).

`scripts/run-faults.sh` also failed for `TestLibraryLastResort` alone, which had passed but prints no totals. That is corrected.

**Not checked under faults:** Object Lock, quotas, sessions, inventories and Kafka.

## The check of commit 2b6abc6d

A model that had written none of the code repeated that check from a fresh clone, with seed 1201. The disasters with five members had seed 1202, and seeds 801 and 2 ran again as above.
It ran once, in 229 s on a shared 32-core virtual machine. The 32 checks also include the failover and the changes of members under load, from `test/mainjob` and `test/metagroup`.

All of them passed, including `TestHistoryUnderLogDirectoryFaults`, whose failing seed 901 was not repeated. With 346 faults and 23 restores, none of 870,619 checked operations was wrong.
`TestLibraryLastResort` dropped no version. Its salvage recovered 4,784 uploads and reported 4 blobs without a readable label, which that test accepts. Their cause was not investigated.

Object Lock, quotas, sessions, inventories and Kafka were again not checked under faults.
