# Restores and power losses as ordinary faults

## Problem

The recovery log promises that a restore loses nothing. The fault schedule could not check that: it restored only after the load had
stopped, accepted the loss of the last second, and had a separate check for objects that the old copy back revived. Its crashes were
also too kind. SIGKILL leaves the page cache, so a node that never synced would have passed every test on real processes.

## How to lose unsynced writes

| Option | Result |
|---|---|
| SIGKILL on tmpfs | It loses nothing. It remains for users without root |
| The blob store's in-memory file system with a crash clone | It works only inside one process |
| The emulated hard disks, with a write cache that can be dropped | Not built. It could also lose writes that reached the device, but puts a FUSE server below 30 file systems |
| XFS on a loop device, shut down without a log flush | Chosen. It is one ioctl on the file system that the manual recommends, and a power loss of 18 nodes takes about 2 s |

The processes are killed before the shutdown. In the other order they would see EIO and report a failed disk, which no power loss lets them do.
One ordinary crash in three keeps the cache, since a node may read its own unsynced write and lose it in the next power loss.

Two checks show that the loss is real. A marker file is written before each shutdown, and a run fails if every marker survives.
With the sync of the tail file removed, seed 1 failed at its first restore.

## How to compare with the lost index

A killed member's index is older than the end of the recovery log, so their checksums differ. The test therefore applies the member's own
Raft log to a copy of its index, up to the entry at which `restore --dry-run` ends. One side then comes from the metadata disks alone, and the
other from the checkpoint, segments and frames. Both use the same state machine, which only the history checks.
`majority-lost` makes no comparison, because its survivors may continue the log after the copy.

## What the test found

No run gave a wrong answer or lost a change. Five runs failed because `photostore restore` refused, for three causes.

| Failure | Cause | Fix |
|---|---|---|
| After a rollback of every metadata disk, the restore said that the group "has a majority and is not fenced", and the status named no remedy | Members that have seen a later commit vote for nobody. One of them had also taken a new ID, so the others never concluded that the entry was gone, and never fenced themselves | A group works only if one member `CanLead`. The status says that the others lack committed changes |
| The same members were then refused as former members that "still form a majority" | A second count of the voters, which the first fix had missed | The same condition |
| Repeated after a power loss, the restore rebuilt the index and failed with "has regained a majority" | The member list is applied without a sync. One member had replayed the promotion of the other two, which still reported themselves as learners, so the intact group looked lost | The candidate's member list decides who votes |

The tests without load had missed the first, probably because they copy all disks at one moment. Here each is copied at another time.

## A promise that became narrower

`many-data-nodes-paused` left three nodes of one rack, and required that no write fails. The recovery log needs a quorum in several racks,
so six deletes got 503 until the log moved, after the repair delay. That is the documented limit of P6. The fault now leaves one node in each rack and is
as strict as before. `log-quorum-paused` keeps the former choice of nodes, and requires that writes resume unaided and that none fails afterwards.

## Results

The runs used seeds from 1 to 28 on 11 cores of a shared virtual machine, with three or five members, while the code was still changing. Besides the five failures above,
one run failed because the shell that had started it sent SIGHUP to a paused `backup --follow`. A paused `sleep` got the same signal, and the seed passed without that shell's exit.

| Runs that passed | Faults | Restores | Checksums compared | Checked requests | Of those, PUTs above 8 MiB | Wrong answers | Probe requests for P6 | Probe errors |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| All 50 | 1,159 | 189 | 122 | 2,661,663 | 2,102 | 0 | 383,579 | 0 |
| The last 5, on a1e63ba6 | 89 | 15 | 9 | 219,064 | 138 | 0 | 49,123 | 0 |

The faults include 38 wiped groups, 28 rolled-back groups, 27 lost majorities, 28 returns of a former group, 40 interrupted restores, 30 power losses with dead
nodes and 15 lost zones. `random-links` was never drawn.

### 930 data nodes

The nodes were separate processes in three racks on tmpfs, on 11 cores of the same busy machine. Every process was killed, so no unsynced write was lost.
The times run from the start of the first process to the first successful write, with one run each. All of the 50 to 150 objects read back.

| What stayed dead | Starting the processes | First write | Operator's action |
|---|--:|--:|---|
| Two of the 12 log nodes | 9.0 s | 17.2 s | None |
| A rack of 310 nodes | 5.1 s | 17.3 s | None |
| A rack, and every metadata disk | 6.7 s | 25.4 s | `photostore restore` |

Four later runs lost the unsynced writes too. All directories were on one XFS image in memory, which was shut down without a flush while four clients uploaded and deleted. The dead rack
took its members with it. No run needed an operator. Each then read every acknowledged upload, compared its bytes, and required 404 for every acknowledged delete, with no wrong answer.

| What stayed dead | Members | Partitions | Scheduling on the four cores | First write | Uploads and deletes checked |
|---|--:|--:|---|--:|---|
| A rack: 310 nodes with 4 log nodes, and 2 members | 5 | 65,536 | Equal priorities. After 100 s, one core was given to the members | 189 s | 718 and 176 |
| The same | 5 | 65,536 | Data nodes at idle priority | 68 s | 2,661 and 665 |
| Two log nodes in different racks | 3 | 8,192 | One core for the members and gateways, three for the data nodes | 70 s | 478 and 118 |
| A rack: 310 nodes with 4 log nodes, and 1 member | 3 | 8,192 | The same | 119 s | 1,605 and 399 |

These times measure the four cores, on which several hundred processes were always runnable. With 15 data nodes, the same two cases took 4.7 and 5.6 s. In the last run, some data nodes wrote their first log line only
after 105 s, and the leader confirmed its log at 115 s. With equal priorities, the members lost their leader every few seconds until they had a core of their own.
In the second run the rack then returned, and the cluster had not settled after five minutes: 930 nodes shared 1.3 cores, and were marked down and up in turn. The return was not run to its end with 930 nodes,
except for the two log nodes, after which the status was `SAFE` in 3 s.

## Not covered

- A write that reached the loop device survives without a flush, and no sector tears.
- The former group returns at the addresses of the restored one, so the two never run at once.
- The indexes hold a few thousand objects, and the median restore took 4.5 s.
