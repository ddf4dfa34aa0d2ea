# An online audit without false findings

## Problem

`fsck` must report every planted fault and nothing else while objects are written, deleted and moved, in
bounded memory, and without trusting the reconciler's digests.

## Choices

These were decided by reasoning. The audit has not been timed on a large cluster.

- **Manifests against disks.** Joining the index's blob rows with the disks would be one sorted pass, but it
  would miss a manifest whose row is absent. The audit walks the manifests in batches of 50,000 blobs and asks
  each holder by ID. Blob rows serve only the search for orphans.
- **No second look at a missing copy.** Waiting and asking again would let repair hide the fault. The first
  answer stands if the partition's holders did not change and the version still exists afterwards.
- **Orphans.** Counting every unreferenced copy would fail any cluster that has just served a DELETE. Copies
  within the grace period, plus two generations for the collector, are `pending`. The others get 10 s to
  disappear. With collection off, generations say nothing about a blob's age, so every blob that stays
  outside the index for those 10 s is an orphan.
- **A collection that is behind.** Those 10 s were a guess at the speed of the data nodes. On a saturated machine, a
  cluster with a grace period of 4 s got a hundred false orphans, some of which were deleted while the audit read
  their names. Delaying each `fsync` of one data node by 4 s for 30 s repeated that in 2 of 2 runs. The node already
  records how far it has swept and how far it has read the deletion log, so the audit now asks for both, and waits
  until the node has passed the generations of its suspects. The same 2 runs then passed. The answer only prolongs the
  wait and clears no copy, so the audit still does not trust the reconciler. A node that does not advance for a minute
  has its copies reported. Counting them as `pending` would need no timeout, but would hide a stuck collection.
- **Unreachable nodes.** Their copies do not count, but they may exist, so the object is under-replicated and
  not dangling.

## Known gap

A blob row without a manifest, which only a bug in the state machine could leave, shows as `pending` and not as an orphan.

## Further cases and limits

- The progress file is written every 10 s, and an interruption repeats at most a few minutes of work. It holds some object keys, and a complete audit deletes it.
  `fsck` checks `--workers` batches at once: 8, or 1 with `--deep`. It reads at most `--max-rate` (1,500,000) rows of the index a second, and an object has at least two.
- Findings are normal between [`restore --accept-loss`](../docs/recovery.md#the-last-resort) and `photostore finish-restore`. Later uploads are orphans then,
  and objects that were deleted or moved since the backup can be `dangling`.
