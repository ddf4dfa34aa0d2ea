# `finish-restore` omitted the copies after the backup

**Found by** an independent test of shared copies.

**How it showed.** Photos were uploaded, copied to other keys and deleted after the backup. After `restore --accept-loss`, the salvage reported nothing as unsalvaged, but had the bytes only under the deleted keys.

**Cause.** Salvage reads the descriptors on the data disks, and a copy that shared its source's blobs wrote none. Two histories that copy one photo to different keys left the same disks, so only a write for each copy removes the loss.

**Fix.** The gateway writes a **record** before it commits the copy. That is a small blob with the copy's key and descriptor, whose content lists the shared blobs. It names no key of the source, so a move still erases that.
The index refuses the copy if the source has got other blobs meanwhile. The row of the linked copy owns the record, so versions still share whole lists, and the delete or the rewrite of the copy releases it.
Salvage searches all disks and stripes for the listed blobs, whether or not the restored index has them. `finish-restore` and `object drop-lost` take a record without a copy out of the index, and keep its version.

**Cost.** Each copy waits for one small write to N disks, and fails like an upload if they are full or down. The record has a row in the index, and `fsck` counts its copies as pending. It needs format 6.

**Rejected.** Reading the copies from the recovery log helps only where the log has survived. A record in the version's list of blobs would break the sharing of whole lists, on which the release and the coding rely.

**What has no record.** A copy onto its own key that keeps the upload's metadata is treated like a change of tags. Its record omits the tags, whose erasure the index could not track.
An undo writes nothing to the data disks, so a version that it brings back has the record of the copy only while that exists.

**Corrections.** An independent test of the fix found three mistakes.

- A lost record keeps its partition unavailable, but `object drop-lost` skipped it in silence while a replaced disk might hold it. The command now fails and names `--force`, as it does for a version.
- A copy onto its own key with other metadata had a record without its tags. The record now has them, and the index refuses to share the blobs if the tags have changed meanwhile, because it could not track their erasure.
- The row of a linked copy got a third item, and a row with two stopped every metadata node. Both now decode.

**Tests.** `TestSharedCopiesAfterTheBackupAreSalvaged`, `TestRestoreKeepsACopyWhoseRecordWasCollected`, `TestDropLostNeedsForceWhileAReplacedDiskMayHoldTheRecordOfACopy`,
`TestCopyOntoItselfWithOtherMetadataIsSalvagedWithItsTags`, `TestCopyIsNotSharedIfItsRecordHasTagsThatTheSourceLost` and `TestLinkedCopyDecodesWithAndWithoutARecord`.
