# A killed data node's delayed heartbeat

## Problem

A data node was killed during a partition and started again. After the partition the kernel retransmitted the killed process's last
heartbeat. Start IDs are random, so the leader took it for one more start, and the running process lost its incarnation. Its
acknowledgements were then rejected, and a PUT spent its 8 attempts on that node within 0.3 s. A recorded history showed this in 11 of 11 episodes.

Unit tests found three siblings. The same heartbeat evicted an empty disk that had replaced the old one, it registered a forgotten node again,
and it could wait in the leader's queue while its successor's registration was being committed.

## Options

| Option | Verdict |
|---|---|
| Order the start IDs by the clock, or by a counter on the disk | Rejected on paper. A clock can jump back, and a disk can be an old copy. Neither orders two disks of one name |
| Remember the superseded start IDs in the map | Rejected on paper. It misses a process that was killed before it registered, and changes the stored format |
| The heartbeat carries the epoch of the last reply that this process received | Chosen |

That epoch proves that the process was running at that time. The leader proposes a registration only if no start or removal that it
could undo is newer, and checks that against the map at the time of the proposal. A start takes one more heartbeat, 20 ms.
Older releases send no epoch and are treated as before.

The check is the leader's, not the state machine's. A proposal that times out and is applied after a later one can still cost one incarnation.

On real processes in network namespaces, two of six data nodes were cut from the metadata nodes for 4.2 s, killed and restarted, five times.
With 0.2.0, each of the 10 restarts made three incarnations, and 18 of 8,551 PUTs failed. Now each makes one, and none of 8,535 fails.

## The PUT

An acknowledgement with an older incarnation than the gateway's map now counts as a failure of that node, so the write goes to other nodes
before any commit. Rejected placements are separated by 5 to 320 ms, which together outlast a heartbeat interval of a small cluster.
