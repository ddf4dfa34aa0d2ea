# Deletes stopped on a full cluster while one rack was down

**Found by** an independent test of [the log's backpressure](../log-backpressure.md), which had introduced it.

**Symptom.** Six full nodes were in three racks, and one rack was down. No segment was stored, although four nodes had their whole reserve. Deletes got 503 once the tail files were full.

**Cause.** A segment needs a partition whose owners are all up. Every partition had an owner in the lost rack, and a full node could not be a substitute.

**Fix.** If fewer than N nodes can store uploads, and no partition has all its owners up, the controller gives one partition substitutes, which may be full.

**Cost.** The segments use only the reserves of that partition's owners. A partition does not move back to a full node, so this one keeps its substitute after the rack returns, until space is free.
Until then the status counts two of three verified copies for it. Its earlier blobs stay on the former owner. That is why only one partition gets substitutes, and not an eighth as for uploads.

**Test.** `TestFullClusterWithoutAZoneKeepsAPartitionForTheRecoveryLog` in `internal/meta/controller`.
