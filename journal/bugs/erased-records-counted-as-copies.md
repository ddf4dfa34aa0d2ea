# Erased records counted as copies

**Found by** the independent test of the data plane.

**Symptom.** Vnodes moved off a node, which erased them. The node lost its `N.deleted` files, and a retirement moved the vnodes back. It confirmed
them without copying, the status was `SAFE`, and with two other nodes down 44 of 200 objects were unreadable.

**Cause.** `N.index` lists a segment's records for ever, and only `N.deleted` says which are erased. A confirmation compared the catalog with the
index and read no byte.

**Fix.** An owner that has not been confirmed since it gained the partition reads every record of it that an earlier process wrote. An erased one
is flagged and copied again. A restarted owner reads nothing, because a holder erases no indexed blob. From format 4 on, a confirmed owner that
was replaced during a restart, as by a substitute, keeps that standing when it returns.

**Cost.** One read of those records in each process, under the cap and the pause of backfill. A restart during a backfill reads again what was copied.

**After a restore.** A restored map can show a node as the confirmed owner of a partition that it erased after the backup, and the first fix missed that.
Reading every disk would keep a restored cluster unverified for days. A partition is erased as a whole, so while collection is off a node reads
one record for each page of the comparison, and all of them if that one is damaged. If the node had begun to copy the partition back, that record may be
intact, and only the scrub or a read finds the others.

**Rejected.** Detecting the loss at the start: the files of released formats have no second record of a deletion, and after a scan it is normal that an element matches no record.

**Tests.** `TestRegainedPartitionIsNotConfirmedFromErasedRecords`, `TestRestoredOwnerIsNotConfirmedFromErasedRecords` and `TestHolderThatReturnsAfterARestartConfirmsDuringAPause` in `internal/data/reconcile`.
