# An exact restore, and salvage as an export

## Problem

Until release 0.4.0, a restore returned to a backup and inferred the later changes from the blobs on the disks. The disks do not show a delete, a
refused condition, or the order of two commits. Each review found another history that the inference got wrong, and each fix added a descriptor field,
a receipt or a rule. Twenty known issues had this one cause.

## Decision

The [recovery log](segments-and-checkpoints.md) has every acknowledged entry, so a restore replays it. The restored group continues the same lineage
at the same log index. Data nodes and gateways see what they see after an election, so collection stays on and nothing has to be finished.

| Choice | Reason |
|---|---|
| The data nodes announce themselves to a member that cannot serve them | An empty member has no map, and the operator should not have to list hundreds of addresses |
| The gap is searched before the checkpoint is downloaded | The download can take hours |
| The log is sealed only after the former members have been checked | A restore that is typed by mistake must not disturb a serving group |
| A backup that the log does not continue falls back to the checkpoint | The operator should not have to know which one is newer |
| `--accept-loss` is implied for an old backup whose disks have no frame and no anchor | Such a cluster never had a log, so nothing better exists |

## What was deleted

The copy back, its receipts, the records of failed PUTs, the second index read of a conditional PUT, and 16 descriptor fields: 4,350 lines of code and 4,250 of tests.
Salvage remains for a log with a gap. It exports what the index lacks into separate buckets, and never decides what was current.
`finish-restore` and `init --adopt` remain for the same case, because collection must not resume before that export.

The state machine keeps the rules of the copy back that change rows, since an archive of release 0.4.0 must replay to the same checksum.

## Copies of an object onto itself

They wrote every byte again, so that the disks showed the change to a restore. Now one commit suffices. The descriptor of the last blob still holds the first
attributes, which a client may want erased. An object of one blob is therefore written again if it loses an attribute. A larger one is written again only by
a copy that changes nothing, because its bytes could outlast the client's timeout.

## Duration of a restore

The duration is proportional to the size of the index. These are single runs of `scripts/bench-restore.sh OBJECTS 10 MEMBERS` on one machine, with a bulk-loaded index.
The last has no disk or network time, so it is a lower bound.

| Objects | Checkpoint | Members | Uploads to replay | Restore | Upload of the checkpoint | Virtual machine |
|--:|--:|--:|--:|--:|--:|---|
| 10 million | 1.3 GB | 3 | 110,000 | 28 s | 13 s | Nine busy cores and one disk |
| 20 million | 2.7 GB | 3 | 78,000 | 42 s | 24 s | Six busy cores and one disk |
| 100 million | 13.3 GB | 1 | 142,000 | 57 s | 107 s | 16 idle AMD EPYC cores, and all files in memory |
