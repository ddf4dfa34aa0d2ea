# A checkpoint whose last copy was corrupt was not replaced

**Found by** an independent test of the operator's tools.

**How it showed.** One copy of a checkpoint had a flipped bit, and the disks of the other two were replaced. No new checkpoint followed, the status said that a restore would be exact, and the restore failed.

**Cause.** A blob counted as lost only if the placement map said so. The map lists the blobs that no holder has a record of, and a corrupt copy is a record.

**Fix.** [The audit](../recoverability-audit.md) asks the holders, as a restore does. The repair has read the last copy by then, so its node reports it as corrupt, and a checkpoint is due.

**Cost.** A healthy cluster checks each blob of the log in its holders' memory once a minute, or less often if there are many. A corrupt last copy is read again every 2 s until the new checkpoint has released it.

**Tests.** `TestCheckpointWithoutAValidCopyIsReplaced` and `TestBlobIsLostOnlyIfNoHolderMayHaveIt`.

## The replaced checkpoint kept the status `UNAVAILABLE`

**Found by** a later independent test of the operator's tools.

**How it showed.** The new checkpoint followed within two seconds, but the status named a partition without a copy for the grace period. With collection off that never ended, and `collection on` was refused.

**Cause.** The released blob stayed in its partition as a pending deletion, so no owner could confirm the partition.

**Fix.** From format 6 on, the step that releases garbage names the blobs that the audit has as lost. The index purges those at once, as it does for `object drop-lost`. A wrong entry would only end the grace period of a blob that no restore needs.

**What remains.** A loss that is found only after the release, or that a new leader has not audited yet, still needs the grace period or `object drop-lost`. `TestKnownBugSegmentThatIsLostAfterItsReleaseBlocksCollection` shows the first case.

**Test.** `TestReplacedCorruptCheckpointLeavesTheClusterSafe`.
