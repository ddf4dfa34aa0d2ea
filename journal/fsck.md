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
- **Unreachable nodes.** Their copies do not count, but they may exist, so the object is under-replicated and
  not dangling.

## Known gap

A blob row without a manifest, which only a bug in the state machine could leave, shows as `pending` and not as an orphan.
