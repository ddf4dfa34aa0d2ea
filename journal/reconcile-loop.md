# The reconcile loop

## Problem

A data node must copy what it lacks and delete its garbage without ever deleting a blob that is needed. It holds
20 million blobs, and the fleet 6 billion, so neither a restart nor the steady state may list them.

## One goroutine, and no work list that outlives its view

A pool of workers with a lock for each partition was the obvious design. It was not built, because it has a race that
locks do not close: a blob is listed, purged from the index, passed in the deletion log, and then copied from the old
list. That orphan would stay until an audit. Now each copy and each deletion happens in the step that read its view,
and steps do not overlap. Only the transfers within a step are parallel. What the budget does not allow is listed again.

The cost is one more query for each 64 MiB, and that a silent peer stalls the loop for up to 6 s before it is left out.
A fourth node joining three, on a shared and overloaded 32-core machine, one run each, from the first move to `settled`:

| Blobs | Copied | Rate |
|---|--:|--:|
| 4 KiB | 44,939 | 13,000 blobs/s |
| 2 MiB | 380 | 411 MB/s |

The loop takes its clock, randomness, index and peers as arguments. A property test runs it with real stores and the real
placement map through random moves, crashes, purges and stale assignments, and checks P5 after every action.

## What a restart lists

The node compares a digest of the generations below the floor that it had swept, which it stores, and lists the rest.
The current floor would not do: orphans that passed it during the outage would make digests differ.

Blobs that were purged during the outage also make them differ, so the deletion log is read first, and the log of the
current generation comes in the same view as the digests. The first version let the comparison start when one generation
of the log was still unread. In a test with 400 old blobs, 10 new ones and 45 purged, it listed 189 rows. It now lists 10.

## The steady state

Each generation that passes the floor is compared once. A digest of that range would save rows, but the index would still
scan them. All nodes see the floor move at once: at 16,000 writes/s that is 5 million rows in one burst, so each node spreads its
queries over half a generation. A write that becomes durable after the floor has passed it reports itself.

An idle node with 614 vnodes, in a cluster of 40, used 0.42% of a core and 32 MB, of which 7 MB were its own and not the shared binary.

## Lost blobs

Never confirming a partition with a lost blob would block every later move of it. Confirming at the first "missing" from all
holders would be wrong too, since the blob may have been purged after the view. A blob is given up when a second view still
has it and every holder again answers that it is missing. An unreachable holder or a corrupt copy keeps the partition unconfirmed.

## The budget

Superseded by [one queue for each disk](disk-queue.md).

A rate in bytes needs to know the disk, and is wrong for small blobs. The budget hands out time: an activity rests in
proportion to its last step. Copying in, copying out and maintenance rest separately. With a common rest, a node's wait for
its source would lengthen its own rest and delay its peers in turn, because in a repair every node is both.

## A million writes through crashes

`go test ./test/disks -v -run ThroughCrashes -timeout 30m -writes 1000000 -crashes 60 -writers 64`, one run on the same machine:
6 data nodes, 3 metadata nodes, 2 gateways, objects of 512 bytes, a grace period of 4 s, and clients with up to 8 retries.
A gateway, a data node and the leader were killed in turn, 20 times each.

| Measure | Result |
|---|--:|
| Writes that succeeded; that failed | 1,210,308; 0 |
| Dangling, under-replicated, orphaned or corrupt after the grace period, by `fsck --deep` | 0 |
| Stored copies for each object | exactly 3 |
| Disk use of the data nodes at the start; after the writes | 48 KiB; 2.2 GiB |
| Disk use 6.8 s after the last delete | 768 KiB |

## Metrics

| Metric | Watch for |
|---|---|
| `photostore_lost_blobs_total` | Any increase: data was lost |
| `photostore_data_corruptions_total` | Repeated increases: the disk is failing |
| `photostore_reconcile_backlog_partitions` | A value that does not fall |
| `photostore_data_disk_utilization` | The classes `read` and `commit` together above 0.75: add disks |
| `photostore_data_unerased_bytes` | A value that does not return to zero: erasure is behind |
