# Repeated restores dropped versions whose bytes were on the disks

**Found by.** The independent test of the recovery fixes.

**Symptom.** After restores of two or three different backups, `finish-restore` dropped versions that the last backup had, and exited with 0.
It hit plain PUTs whose original blobs outlasted their copies, versions that another restore had repaired in place, and all of `replaced-BUCKET`.

**Cause.** A version got its bytes back only from an upload that salvage identified as its copy. That failed if the original stood for the group of an upload and
its copies, if the copy named the version ID of another backup, or if the version was in `replaced-BUCKET`. The upload was then skipped because of its receipt, or stayed as `older`.

**Fix.** The scan records the indexed blobs that no searched disk holds. A version with such a blob, in the bucket, `salvaged-BUCKET` or `replaced-BUCKET`,
gets the bytes of any salvaged or re-encrypted copy of its key with the same size and ETag. Identities, times and receipts play no part in that.

**Cost.** The scan holds a second set of the indexed blob IDs of one range, and writes the missing ones to its work directory. A version that was deleted after the
backup exists again if such a copy has its content. A copy that was made for another backup's version ID is also salvaged as an upload, and can stay in `salvaged-BUCKET` as `older`.

**Tests.** `TestLaterBackupGetsTheBytesOfACopyBesideItsOriginal`, `TestLaterBackupGetsTheBytesOfAVersionThatAnotherRestoreHasRepaired` and
`TestLaterBackupGetsTheBytesOfItsReplacedObjectsFromAnotherRestore` in test/salvage.
