# Counting copies from evidence

## Problem

During a move the controller counted N copies minus the holders that were down. That assumed that every former owner had been
complete when it was replaced. After a restore it is false: the owners in the backup may have been empty for weeks. The status was
`SAFE`, `collection on` was accepted, and 34 to 44 of 100 objects were deleted from every disk. The spread came from the plan, so
three copies in one rack read "over 3 racks". An owner also confirmed a partition after giving up on a blob, so the status was `SAFE`
beside dangling objects.

## Options

| Option | Verdict |
|---|---|
| Count only confirmed owners | Correct, but every rebalance reads `DEGRADED`, so the word stops meaning anything. A cluster in format 1 gets this |
| One bit for a former owner: "was confirmed" | It cannot say which blobs a substitute has. A chain of two replacements is counted wrongly or too low, and the racks of old and new blobs cannot be told apart |
| Let former owners verify themselves | Blob IDs carry generations and not epochs, so "all blobs before the move" is no range of the index |
| A range of epochs for each incarnation of a holder | Chosen. I1 already guarantees that an owner has every blob committed while it was one. The count is the minimum over the ends of the ranges |

A property test with 300 seeds of moves, restarts, losses and confirmations compares the result with a model of the real disks.

## A lost blob

Confirming with a count of lost blobs would let the partition settle, at the price of another stored field and a second search loop.
Not confirming needs neither, and matches what already happened when the last holder was down. The search then repeats by itself,
which removed the manual's step "restart the nodes so that they search again". The cost: one lost blob keeps its partition's former
owners until its object is deleted, and the whole partition reads as having no verified copy.

That made starvation more likely, and it existed in two places. The dispatcher sorted partitions without a copy first, and they
filled every window: 640 of 1,024 partitions stayed at one copy. They now take no room. On the data node, a blocked task
stayed at the head of the queue and spent the step's quota on blobs that nobody had. It now goes to the end.

## Substitutes

A substitute deferred its backfill for as long as the node that it stood for was a member, which a full node is for ever. The first
fix covered only a dead substitute. Tests of its siblings found two more: a substitute that restarts has no evidence and never
compared its disk, and a retiring one waited for the full rack. A substitute now defers only while something else will restore N copies.
The cost is that a restart of a full node makes its substitutes copy their partitions, up to 1/8 of all.

## Crash loops

Registration cleared the time at which a node went down. Keeping that time in the leader's memory would lose it at each election,
and the node would get a new share at each start. The map now keeps it, with a count of returns, until the node has been up for a minute
with everything confirmed. A node that restarts faster than the detection window is never seen as down, so three returns count as well.

## Cost

At 1,000 nodes and 65,536 partitions, on a machine with a load average of 85, a step after a map change took 13 to 18 ms and the
encoding of the whole map 56 to 63 ms, in three runs. The earlier figures, 9 and 31 ms, are from another day. The encoding is slower because each
partition now chooses between two array lengths. The size of a settled map is unchanged.

## When a partition moves without a blob

If every node that should hold the blob answers twice that it is missing, the node logs `blob is lost` and keeps asking for it. A GET of the object gets 503.
The partition still moves, so that a retirement can finish. It waits only if more than 64 of its blobs are lost, or if the blob might yet be found
because a node does not answer, a corrupt copy exists or collection is off.

## Rare limits that follow from the design

The overwrites can be fixed, and count as a [known issue](../README.md#known-issues).

| Limit | Reason | What to do |
|---|---|---|
| While the disk of a gateway's spool stalls, slow transfers wait and new ones can get 503 | Their bytes exceed the memory budget, and have no other storage | Put [`--spool-dir`](../docs/gateways.md) on a healthy local disk |
| While every disk writes at its full rate, vnodes can move among healthy nodes | A saturated disk cannot take a larger share of the writes, so only moves keep the [bytes even](../docs/data-nodes.md) | Add disks |
| A disk that is replaced while the mount points shift waits for the repair delay | [An added disk and a late one send the same registrations](bugs/replacement-among-shifted-mount-points.md) | [Retire it](../docs/data-nodes.md) |
| A running clone of a disk takes over while the original is down | It has the same identity, as a disk that was moved or restored from a snapshot has | [Stop the clone](../docs/data-nodes.md) |
| If the two disks of a host differ in their zone or rack, and only one of them is in a domain that the N copies need, the host can hold two copies | Two machines with one name have the same labels | [Correct the labels](../docs/zones.md) that the status names |
| A data disk that joined after a restore under release 0.3.0 asks for a salvage if it holds a blob that the index lacks, and deletes nothing until then | That release stored the same state on a disk that missed the salvage, where such a blob may be the only copy of an upload | Run `photostore finish-restore` |
| Overwrites of small objects can fill a hard disk faster than it reclaims their space, and PUTs are then refused. With objects of 50 KB, a disk keeps up with 80 a second when it is 76% full, or with 20 on a file system without holes | Each erasure costs a seek, or several without holes, and compaction copies more the fuller the disk is | Use XFS or ext4, and keep such disks below about 75% full |
