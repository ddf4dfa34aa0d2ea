# One lost blob kept its partition from moving

**Found by** the developers, as a cost of [the rule for confirmations](../safety-from-evidence.md#a-lost-blob).

**How it showed.** The partition had no verified copy, and kept its former owners until the object was deleted or `object drop-lost` removed it. A retirement never finished.

**Cause.** An owner confirmed a partition only if it had every indexed blob, and the leader started no retirement or rebalancing of a partition without a verified copy.

**Fix.** From format 4 on, an owner that lacks only lost blobs makes a partial confirmation, which names them. It counts as no copy, so the status stays `UNAVAILABLE` and the search goes on.
Once every owner has made one, the partition may move and its former owners are released. A released node deletes its copies only if it has none of the named blobs, so an old disk that returns with one keeps it.

**Wrong guess.** The release alone passed the reconciler's test. On real processes the retirement still hung, because the leader never started the move.
A count of lost blobs instead of their IDs would not tell a released node what it must keep.

**Cost and limits.** 16 bytes of the map for each lost blob. So that a disaster cannot inflate the map, a partition with more than 64 still waits for `object drop-lost`.
So does one whose blob has a corrupt copy, or may be on a holder that does not answer.

**After `drop-lost`.** The blobs of the removed versions were pending deletion, and kept the status `UNAVAILABLE` for the grace period. Letting a backfill skip them would have made
a confirmation mean less, and the leader knows too few of the lost IDs to correct the status alone. So the command now purges every pending blob that no disk has. The index's audit caught the first version,
which let such a blob leave above the floor with nothing to refuse its return (I2). A new blob of those generations is now looked up in the deletion log. A stripe that has lost too many fragments still leaves only after its grace period.

**Tests.** `TestPartitionWithALostBlobMoves`, `TestPartitionWithALostBlobKeepsItsFormerOwnerWithoutProof` and `TestAuditRevokesAPartialConfirmation` in `internal/data/reconcile`,
and `TestRetirementFinishesDespiteLostBlobs` and `TestRetirementWaitsForDropLostIfEveryCopyIsCorrupt` in `test/rebalance`.
