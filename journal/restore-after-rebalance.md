# Restoring a backup that predates a rebalance

## Problem

The placement map is part of the index, so a restore brings back an old map while the disks keep the new layout. The first restore
test moved nothing between backup and restore. A new one stores 40 objects on 3 nodes, takes a backup, adds 3 nodes, retires the
first 3, waits until they are empty, and restores.

The status was `SAFE` and settled, with three nodes that held 0 blobs and counted as confirmed owners. `fsck` reported objects as
dangling. The only advice was `photostore collection on`, which lets the other nodes delete the only copies.

The expected cause was that reads and backfill ask only the old map's holders. That was one of two:

1. A confirmation is tied to an incarnation, and an incarnation to a process start. The data nodes had not restarted, so the
   restored map still trusted confirmations of blobs that they had since deleted.
2. An owner that did compare its disk asked only the other holders, and then declared the blob lost.

## Options

| Option | Verdict |
|---|---|
| Document "take a backup after every rebalance" | Rejected. Repair moves vnodes without an operator, and the failure is silent |
| Rebuild the map from the nodes' inventories at restore | Not built. It needs a second planner input and every node up at once, for a path that almost never runs |
| Gateways ask every node on a miss | Not built. It hides the problem from reads, and collection still deletes the copies |
| Backfill asks every live node while collection is off | Chosen. It reuses the one reconcile loop, and each copy is checked against the index's CRC |

The restore also gives every node a new incarnation in the same transaction, so the status is `UNAVAILABLE` until owners have
compared their disks, and `collection on` is refused until every partition has N verified copies.

The wide search starts only after an ordinary attempt has failed, so a restore without moves costs no more than a restart of the
fleet. It waits 5 s, because nodes that the old map lacks must register first.

## Result and cost

The test passes with the old owners empty and with them switched off: 40 of 40 objects read back, and `fsck` is clean after
collection. Moved objects get 503 until they are copied. A blob that exists nowhere costs each owner a request to every node; that
was not measured on a large fleet.

At first, owners that found a blob nowhere declared it lost and confirmed, so the status was `SAFE` beside dangling objects.
[safety-from-evidence.md](safety-from-evidence.md) describes what replaced that.
