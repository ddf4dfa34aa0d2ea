# The tail file of the recovery log

## Problem

Every write of the cluster waits for an append on a few data nodes, so an append must cost one write and one flush. A cold start trusts
what these nodes say about their promised epoch and their newest frame. A node that has forgotten either must be recognized, or a
rollback of the metadata passes unnoticed. A node that has only lost power must not be mistaken for such a node, because all log nodes
write the same frame at the same moment: one power loss would silence a whole write quorum.

## Telling a torn write from damage

Both leave a last record with a wrong checksum. The first was never acknowledged, and the second was.

| Option | Why not |
|---|---|
| Treat every bad last record as torn | One flipped bit makes a node answer with an older frame under its old ID |
| Two copies of the header in each record, and adopt either | After a torn write, all nodes report a frame whose entries nobody has. A restore would see a gap that is none |
| A checksum in each sector, so that a torn write leaves only valid sectors | The blob store already assumes that a sector can tear. That would silence the node |
| Each frame twice, or with a parity page | It doubles the bytes, or fails on two damaged pages |
| A commit record with a second flush | It doubles the latency |
| **A marker in a second file, written after the flush and never synced** | Chosen |

The marker is true whenever it survives, and a write to the page cache costs microseconds. It is in another file, because `fdatasync`
would write it in the same one, at the price of a seek. It also shows a truncated, zeroed or rolled-back ring. What remains is damage to the
last record together with a power loss before the marker's writeback, which is about 30 s. That node counts like one with a rolled-back disk.

## No superblock

The first design had two slots for the ID, the promise and the size. Each needed two flushes to survive damage to the newer slot,
and a header with two sets of long host names did not fit a fixed slot. With the whole state in each record, a seal and a release
are the same operation. The price is that a start scans the file, which is at most 256 MiB, on a log node only.

## Space

`fallocate` is no preallocation for this purpose: the first write to an unwritten extent commits to the file system's journal. So pages are
written with zeros. Doing that for 16 MiB on each of 930 local nodes would write 15 GB, so the file starts at 128 KiB and grows ahead of its
use, 1 MiB at a time. A ring with a head and a tail cannot grow while it is wrapped. A next-fit allocator over pages can, and behaves as a ring
because records die in order. A former log node replaces its file by a small one, which keeps the promise.
A full file first overwrote its oldest frames. [The leader now waits for room](log-backpressure.md), and a log node allocates 4 MiB ahead.

Records are aligned to 4 KiB, although most frames are smaller, because a torn write would otherwise damage its predecessor. A segment
is therefore due by the share of the ring in use, and not by the bytes of its entries.

Dropped frames hold encrypted names of deleted objects. Zeroing each at once would double the writes. A pass once a minute finds
little left under load, because new frames have overwritten most.

## The log directory

A first draft gave a node a new tail whenever `--log-dir` changed. An operator who stops a cluster, adds the flag everywhere and starts
it would have lost every log node at once. The start now moves the file with its ID, and the copy is never used while the original exists.

A directory of another disk stops the start. Running without it would hide the mistake, and a subdirectory for each disk would leak one
with every replaced disk.

## When the SSD fails

A node whose SSD had failed stayed up without a tail, and a few such nodes [stopped the cluster](bugs/failed-ssds-stop-the-log.md).

| Option | Result |
|---|---|
| Treat a failed file like a dead node after the repair delay | Ten minutes of outage. With one shared SSD, no node is left for the next set |
| A new file with a new ID on the data disk | The log must leave the set without a write quorum, and a cold start before that needs `member confirm` |
| **Continue under the same ID on the data disk** | Chosen. The promise and the newest header are in memory, and a full file then dropped its frames and kept those. The set does not change, and the leader stores a segment at once |
| Copy the frames too | Left out at first, because a dying SSD can hang on a read, and they are needed only until that segment. [Added](bugs/full-ssd-drops-frames.md) when the segment turned out not to be certain |

A write that hangs may complete later. Each operation publishes its state before it reads the flag that the move sets, so it is either refused or part of the new file.

**The first sketch moved at once.** That would destroy what a restore needs: if the index is lost and the SSDs then hang for ten seconds, their frames are the only copy. A node now moves
only when a heartbeat shows a leader that has the log. A node that starts without its SSD does not know its ID, and takes a new one. It waits for a *confirmed* leader, so that a
cold start after a forgotten mount still succeeds once the SSD is there.

**The old file.** A file in the data directory outranks the one on the SSD, and replaces it at the next start. That rule alone would believe the old SSD if it came back in place of its successor.
So a move raises the sequence number by 2^48, and the marker stays on the data disk. The old file then counts as damaged, and loses its ID.

**The price.** Until the segment is stored, the frames that could not be copied have fewer copies. One of 400 simulated seeds had two replicas, a failed flush on two SSDs, and the loss of most metadata disks a second later.
The restore reported a gap, where the unmoved files would have had the frames. That is N failed SSDs, and the status shows the gap while it lasts.

In `TestHistoryUnderSharedLogDirectoryFaults`, the SSDs of all four nodes fail at once under load. The machine was busy with other work.

| Fault | Time until the store served again |
|---|---|
| Every request fails | 0.4 s in five runs. It can take 4 s more, if the node's heartbeat is being retried |
| The nodes start on unreadable directories | 0.6 to 1.1 s in five runs |
| Writes hang | 10, 15, 30, 31 and 31 s |
| Writes hang, and an idle file is probed once a second | 15.1 and 15.2 s, with two seeds that had taken 30 s |

A hang counts after 8 s, and the leader's call ends after 5 s. Without the probe, the nodes that had stored the pending frame noticed nothing until the next one, so the wait came twice.

## The data key

A blob's key is fetched from the index when a disk lacks it. For a frame that would deadlock, since the index answers only when the frame
is stored. The key therefore travels with each append.

## On a hard disk

`PHOTOS=300 scripts/bench-hard-disks.sh --rate 300`, six disks, 20 s, on a loaded shared machine. The ranges are of alternating runs, in ms.

| The append | Runs | GET p99 | PUT p50 | DELETE p50 | DELETE p99 | Disks busy |
|---|--:|--:|--:|--:|--:|--:|
| Release 0.4.0, whose witness waits in the queue | 8 | 36 to 39 | 145 to 157 | 28 to 35 | 60 to 158 | 73 to 77% |
| Waits in the queue like any commit | 7 | 38 to 42 | 154 to 167 | 28 to 36 | 61 to 110 | 78 to 79% |
| Goes to the device at once | 7 | 43 to 52 | 147 to 167 | 26 to 33 | 54 to 98 | 78 to 80% |
| At once unless a read waits | 3 | 41 to 44 | 157 to 163 | 27 to 32 | 53 to 123 | 79 to 80% |
| **First among the waiting writes** | 3 | 38 to 42 | 154 to 168 | 28 to 34 | 69 to 108 | 79% |
| `LOG_SIZE_MIB=256`, on an emulated SSD | 4 | 33 to 35 | 100 to 102 | 4 to 5 | 11 to 127 | 61 to 62% |

I expected the queue to be the cost, and first sent the append past it. That was wrong. Only one commit of photos waits at a time, so the append
waited for the write that was already in the device, and still does. Passing the reads gained no PUT latency, and took the GETs to their limit of
50 ms. The cost is the seek and the flush themselves, which only the SSD removes.

A trace shows 8.9 writes a second to the file system's journal on each disk, against 9.2 in release 0.4.0, so an append adds none. It shows 22.4 small
writes a second against 18.9, which is the difference in the disks' load. One of them is the progress file, which the witness used to share.

Once the leader sent fewer frames and a log node skipped that file, three more pairs of runs gave 75 to 77% busy disks against 73 to 75%, and
a PUT p50 of 165 to 179 against 164 to 172. The machine was overloaded then, so only the first figure is reliable.
