# A checkpoint whose last copy was corrupt was not replaced

**Found by** an independent test of the operator's tools.

**How it showed.** One copy of a checkpoint had a flipped bit, and the disks of the other two were replaced. No new checkpoint followed, the status said that a restore would be exact, and the restore failed.

**Cause.** A blob counted as lost only if the placement map said so. The map lists the blobs that no holder has a record of, and a corrupt copy is a record.

**Fix.** [The audit](../recoverability-audit.md) asks the holders, as a restore does. The repair has read the last copy by then, so its node reports it as corrupt, and a checkpoint is due.

**Cost.** A healthy cluster checks each blob of the log in its holders' memory once a minute, or less often if there are many. A corrupt last copy is read again every 2 s until the new checkpoint has released it.

**Tests.** `TestCheckpointWithoutAValidCopyIsReplaced` and `TestBlobIsLostOnlyIfNoHolderMayHaveIt`.
