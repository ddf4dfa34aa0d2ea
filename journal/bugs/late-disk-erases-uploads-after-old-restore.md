# After an upgrade during a restore of 0.2.0, late disks erased uploads

**Found by** the independent test of the operator's tools.

## How it showed

Release 0.2.0 restored a backup, and the cluster was upgraded. Three of six disks missed `finish-restore --force`. When they returned, they
collected the 8 or 9 of 200 acknowledged uploads that only they held.

## Cause

A disk set `NeedsSalvage` only when its lineage changed. These disks had entered the lineage under a release that lacks the flag.

## Fix

A node sets the flag when it loads a checkpoint of such a release that has a restored lineage, blobs, and no completed sweep in that lineage.
Taking the flag from the index's settings was rejected: a disk that is down from before its upgrade until after `finish-restore` never sees them.

**Cost:** a disk that is upgraded after a finished restore, but before its first sweep in that lineage, asks for a `finish-restore` that it does not need.
The independent test of the fixes saw that also for a disk that had joined under 0.3.0 while collection was off. Its checkpoint has the same fields,
so the checkpoint cannot tell them apart. `collection on` cleared the flag, and no object changed.

## The needless advice

The flag protects only blobs that the index lacks, and a disk can check whether it has any. Once the cluster's restore is finished, a flagged disk without
`FormerNumbering` compares its blobs below `EarlierLineageEnd` with the index, and clears the flag if the index has all of them (`orphan_search.go`).

- Deleting the inference was rejected: it trades the false alarm for the loss above.
- Comparing generations does not work. Lost uploads and uploads of the new lineage both follow the backup's generation.
- Reporting a count of orphans to the leader would add a message field, and only the disk acts on it.
- A disk that has recorded its own passage through a restore does not search. Its flag is a fact, and salvage may need its staged blobs, which the index lists.

A disk with an orphan keeps the flag, even if that orphan is a failed write of the new lineage, because only salvage opens descriptors.

## Test

`TestDiskThatEnteredItsLineageUnderAnOldReleaseNeedsSalvage`, `TestDiskThatJoinedAfterARestoreNeedsNoSalvage` and `TestOneOrphanAtAnyPositionKeepsNeedsSalvage` in `internal/data/reconcile`.
