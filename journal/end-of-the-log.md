# When a restore may call an index exact

## Problem

A restore reported an exact index that lacked acknowledged changes in two ways.

1. **A fork before the checkpoint.** After a wrong `member confirm`, the data nodes of the lost branch hold witnesses that the log contradicts. The restore compared
   them only with the entries that it replayed, so one checkpoint hid the fork. The restored group then ignored those witnesses too, because they named another Raft group.
2. **Log nodes that the log had left.** The log leaves dead nodes without telling them. If they returned and answered first, the search ended at their last frame. It then
   sealed them under a new epoch, which made that frame outrank the true end for good. Evidence was read only afterwards, and only from the nodes that had announced themselves by then.

## The fork

| Option | Verdict |
|---|---|
| Record the index of each confirmation, and distrust the witnesses before it | Rejected. The lost branch begins at an unknown earlier entry, and every node that was merely down has such a witness |
| Never call the index exact again after a confirmation | Rejected. `collection on` is the operator's decision on it, and a warning that never ends is ignored |
| Keep the terms of the whole log | Chosen. Every checkpoint and backup had them already, in `raft-history`, and the restore threw them away |

The restore extends that history with each replayed entry, checks every witness against it, and hands it to the new group. Without a contradiction, the index still has
`PossibleLossAt` until `collection on`, and the command then says that changes may be missing in place of "exact".

The new group also records the groups whose log it continues. A witness of one of them now fences it like one of its own. My first idea was to accept any witness of the same lineage
instead. A client keeps its former witness if a reply has none, so a lineage and a witness need not belong together, and one false fence would stop a healthy cluster.
A group that stored no checkpoint is in no record. The data nodes name it, and it counts if its witness is in the history.

The same two facts ended two other bugs. A leader whose term the recovery log has stored tells a node of a former group to discard its state, so an old disk rejoins.
A member tells a reader of the log that its position is in the history, so an archive continues its chain.

## The early end

The restore now seals last. It builds the index up to the last stored entry, and takes the list of data nodes from that. It asks all of them, and all that have announced themselves,
for their witness and their newest frame. The log nodes of the greatest frame must answer the search. That costs 2.5 s for the announcements, which a large download hides.

The simulation found the race by itself, in 1 of 1,500 seeds with changes of the replica count, and now takes these steps too.

A node that was up at any time after the move knows of it. So the restore is wrong only if all such nodes are silent, and it refuses if the silent ones could well be those.

| Rule for the silent nodes | Verdict |
|---|---|
| Fewer than N | Waits for a dead rack. It remains as one of two cases |
| A minority | Accepts four of nine nodes in three racks, and waits for a rack that has half of the nodes |
| Excuse those that the map has as dead | Misses the usual case: the log moves to nodes that were dead when the map ended |
| One domain of at least three, and one further node in nine | Chosen. It is the tolerance of a wide set of log nodes, in proportion, so 930 nodes restore without a zone and 103 other disks |

One of two zones is never tolerated, even if it is a single rack, because [the log moves to it at once](bugs/lost-log-nodes-stop-changes.md). Neither is [the majority of such a rack](bugs/old-disk-hides-a-move-to-one-rack.md).

`--give-up-silent-nodes` overrides the refusal, and the result is not called exact. It [starts a new lineage](bugs/forced-restore-continues-its-lineage.md), but unlike `--accept-loss` it opens the cluster, because the log is probably whole.

## What cannot be detected

Let X be a set of at least N data nodes that a restore must do without, such as a rack, and let Y be the others. Compare two histories.

- A: At time t, X dies, and Y and the metadata disks lose power. The metadata disks are lost. Y returns.
- B: At time t, Y dies. After the repair delay the log moves to X, which takes writes, as promise P6 demands. Then X and the metadata disks are lost. Y returns.

The disks of Y are equal in both, so a restore acts alike in both. It must succeed in A, and so it ends early in B. The same holds if X consists of nodes that joined after t,
or has fewer than N nodes and the log moved by `member confirm`, or is a write quorum of the new set and failed before any other node had its next heartbeat. Only a weaker P6, or a wait for X, would close this. If a node of X or a gateway of that time
returns later, its witness fences the restored group.

## When the log has a gap

The restore tolerates the loss of fewer data nodes than there are replicas, or of one of three or more failure domains. A cluster of three or more data nodes that has as many replicas needs two.
Beyond that, it may report a gap in the log. A domain that was away for longer than the repair delay counts as lost until a few seconds after its return.
A log node's full file opens no gap, because the leader [holds changes back](log-backpressure.md) until a segment frees its oldest entries.
