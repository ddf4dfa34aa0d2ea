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
guarantees.md, and needs no fault. It has a known-bug test of its own, so the committed zone scenario keeps three replicas.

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
