# Checks beyond the bounds of P1

## Problem

Release 0.1.0 passed 191,600 simulated seeds and 14 million recorded operations. Reading the code and running further faults still found seven ways to lose
objects or to report SAFE falsely. The checks had four gaps:

- Every schedule stayed within the bounds of P1, so that its history had to be linearizable. None had a restore, a full rack, a
  fault that never ends, or a third lost disk.
- Nothing compared the status with the disks. The checks asked `fsck` and the map.
- The simulation handed a rolled-back member a perfect witness at every tick, so it could not fork.
- A history accepts any 5xx status, so a store that refused every write during a partial partition passed.

## Options

| Option | Verdict |
|---|---|
| Add the disasters to the random schedule, and move the oracle's model back at each one | Not built. After a fork there is no single log to compare with, and one disaster would weaken every later check of its seed |
| Scenarios with a fixed outline and seeded layouts, durations and side faults, under a weaker oracle | Chosen. The weaker oracle has three rules: SAFE is true, no needed copy is deleted, and each surviving blob returns to N copies |
| Only real processes | Too slow: a rollback takes 40 s there and about 0.15 core-seconds in the simulation. They remain as a second check, because the simulation has no real gateway |

The oracle for SAFE was written from the promise. It counts the disks that hold each blob, on nodes that are not down, and their
racks. It reads neither owners nor confirmations. Damage that the leader cannot know of yet counts as a copy: a rolled-back
disk whose process has not registered, and a flipped bit that nothing has read.

## What the checks find in release 0.1.0

Each simulated scenario ran seeds 0 to 99. A seed ends at its first violation, and a false SAFE usually comes first, so the
second column is from a build without that oracle.

| Fault | Simulation: failing seeds | Real processes (`test/disasters`) |
|---|---|---|
| After a restore, empty former owners count as copies | `restore`: 54 delete a needed copy. With the oracle, 42 report a false SAFE | SAFE with two copies, and SAFE beside an object with none |
| Lost partitions take every repair slot | `loss-of-all-replicas`: 42 do not repair within 40 s | Not found: the window is only small with gigabytes of data. The simulation scales the reported bytes |
| A full rack: no repair, and a false spread | `full-racks`: 25 do not repair. With the oracle, all 100 report a false SAFE | SAFE with three copies in one rack |
| A crash loop resets the repair delay | `crash-loop`: 71 do not repair within ten delays | Two copies after 2 minutes |
| One rolled-back disk forks the log | `forgotten-term`: 54 deny an acknowledged key, and 36 delete a blob | Not written here |
| A sole voter's old disk takes over | `sole-voter-rollback`: 53 deny an acknowledged key | Blobs deleted |
| A rolled-back group outgrows its old log | `majority-rollback`: 96 delete a blob | Blobs deleted, with two and with three disks |

The oracle for SAFE also fails 41 of the 200 ordinary seeds, all but one for the spread over racks.

| Other check | Result before the fixes |
|---|---|
| Tags and self-copies in the histories | 1 of 97 groups wrong in the first run, of 6 s. In the one that was traced, a self-copy reverted a tag |
| A proxy that stays connected | 2 of 2,018 groups wrong under partial partitions. They were not traced |
| The probe for client errors | Errors in five of the six partial partitions, with waits of 4 to 5.7 s. A one-way partition of the leader from all nodes passed |

## What they found in the fixes

- **A new leader said SAFE before any data node had reported to it.** With a rolled-back map that was false, in 9 of 200 seeds. The
  safety is now unknown until the holders have sent a heartbeat.
- **A data node that crashed had a witness up to 10 s old.** If the metadata disks were rolled back by less than that and the data
  nodes crashed, nothing fenced, and 25 of 200 seeds deleted acknowledged blobs. A node now saves its witness every second, and
  400 seeds pass. The scenario leaves at least a second between its last write and the crash, so a shorter rollback is not covered.
- **A test of the admission gate had a data race**, on its own counter. The race detector found none in the servers.

## Mistakes in the checks

- The first rollback tests on real processes passed on release 0.1.0. The running data nodes were witnesses, and prevented the
  election. They are now paused for it, as are the sole voter's two peers.
- The first crash loop found the fault in 1 of 30 seeds. Its repair delay was 4 s, so probably two missed registrations in a row
  started the repair. With 12 s it finds it in 71 of 100.
- Six frozen data nodes of nine caused no client error in release 0.1.0, whether they were drawn at random or left one rack. An
  audit had seen writes fail in that case, so the probe's six clients are probably too few to show it.
- The deletion rule first ignored removed nodes, and blamed the deletion of a copy that had become surplus before the removal.
- One ordinary seed of 4,000 wrote its last object between the end of a full disk and the next heartbeat. Convergence now also
  requires that the map shows no node as full.
- The simulation added a member from its last report. The real leader probes it first, which is how a node that has forgotten its
  removal learns of it. One seed could therefore never add its member again.
- Two tests in one network namespace waited for a free port for ever. The script now starts each in its own.
- The simulation's copy of the data node's heartbeat lacked the lineage and the witness. `datanode.Membership` now serves both.

## Client errors

The probe runs in every second episode, which first waits until all nodes are ready. In the others the faults overlap with the
restarts of the previous episode, as they always did, and together they can exceed the bounds of P6.

## Planted bugs in release 0.1.0

Each was put into a copy of the store, to show that a check on real processes fails. [simulation.md](simulation.md) has the simulation's list.

| Bug | Caught by |
|---|---|
| A data node skips its fsync | Power loss: 1,537 of 2,374 objects dangling, and the read-back fails |
| The Raft log skips its fsync | Power loss: 54 groups not linearizable |
| A metadata node ignores a failed fsync | `failed-fsync`: the node does not stop |
| A PUT is acknowledged with N-1 copies | `crash-without-repair`: 77 objects under-replicated |
| Reads skip ReadIndex | `majority-down`: requests succeed |
| A move drops the former owner at once | `stalled-move`: 35 objects under-replicated |
| The generation floor is ignored | `test/simulation`, which checks I4. The fault schedule missed it |
| A late write is not checked for a conflict (I6) | The history check under partitions: 1 of 4,030 groups |
| A resent batch is applied twice | The history check |
| The gateway does not check that its client is connected | The history check |
