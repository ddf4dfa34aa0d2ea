# Disks that return after a restore

The copy back was deleted for [an exact restore](exact-restore.md).

## Problem

Store 2,000 objects on six disks, lose the index, and adopt three of the disks. Salvage finds 1,854 objects, and `collection on` is accepted.
When the other three disks start, they erase the remaining 146. The status says SAFE and fsck is clean. After a restore, the same can happen to any
disk that joined after the backup, or that was down during the salvage.

The guard was one switch for the cluster, but the evidence behind it, a search, covers only the disks that answered.

## Options

| Option | Verdict |
|---|---|
| Refuse `collection on` while many uploads have fewer than N copies | Not built. Failed writes look the same, and a cluster that has really lost disks could never continue |
| Record the searched disks in the placement map | Not built. It is a replicated rule, so it would not protect a restored backup of format 2 |
| Let each disk remember that it has not been searched | Chosen (654647c) |

A disk that has blobs and sees a new lineage sets `NeedsSalvage` in the same write that stores the lineage. It deletes nothing until a command that
has searched it says so. A rollback of the disk, or a lost message, only sets the flag again. The same steps now return 1,923 objects in the first
run and the other 77 in the second.

## What a second run must not do

Late disks also hold copies of what the first run has salvaged, and clients may have deleted those objects since. The copy back therefore leaves a receipt
for each upload. Receipts were first in an ordinary bucket, where they doubled fsck's count of objects; that bucket is now hidden.

The reverse case needs a receipt too. If all copies of an object have moved to disks that the backup does not know, and those start late, the object is
dropped as lost. Its blobs then look deleted on purpose. A `dropped` receipt overrides that, and the second run salvages them.

## Uploads that early and late disks share

Each blob of an object is placed by itself. The first version left such an upload as fragments from two runs. If the index still had the object,
`finish-restore` dropped it, and collection then erased the blobs on the early disks. Two tests with one replica reproduced both cases.

| Option | Verdict |
|---|---|
| Keep collection off on a disk that holds part of an incomplete upload | Rejected. Abandoned uploads look the same, and every disk has some |
| Keep a version that lacks only some blobs in the index | Rejected. The missing blob leaves its partition unconfirmed, so the restore would never finish |
| Let each fragment keep its descriptor, and join it with what a later run finds | Chosen (0362339) |

The completion of a multipart upload has no content, and now becomes an empty fragment. The `dropped` receipts cover every blob of a version, and
`finish-restore` searches once more if any of them is still on a disk. An interruption in between is harmless, because the next run begins with a search.

A late run can add an older upload on top of a newer one in the salvage bucket. The first version wrote the newer ones again, which works only while their
original blobs exist. The copy back now sorts by the uploads' times instead.
