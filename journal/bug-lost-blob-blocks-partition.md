# One lost blob keeps its partition from moving (open)

**Found by** the developers, as a cost of [the rule for confirmations](safety-from-evidence.md#a-lost-blob).

**How it shows.** The partition has no verified copy, and keeps its former owners until the object is deleted or `object drop-lost` removes it.

**Cause.** An owner confirms a partition only if it has every indexed blob. A confirmation with a count of lost blobs was considered, and not built.

**Test.** `TestKnownBugOneLostBlobKeepsItsPartitionFromMoving` in `internal/data/reconcile`.
