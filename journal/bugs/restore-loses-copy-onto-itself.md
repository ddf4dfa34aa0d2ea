# A restore loses a copy of an object onto itself

**Found by.** The independent test of the recovery fixes.

**Symptom.** In a bucket without versioning, a CopyObject onto itself with `REPLACE` follows the backup. After the restore the object has its former metadata, and no command names it.

**Cause.** The copy takes over the blobs, so the data disks have no record of it, as with [the other changes after the backup](changes-after-the-backup.md).

**Fix.** The gateway no longer sends `RewriteObject`. The copy writes its bytes like any other, and keeps the ETag, checksum and parts of its source.

**Cost.** It takes as long as other copies: [about 240 ms instead of 5 ms](../s3-copy.md) for 64 MiB. It needs N writable data nodes, and room for both sets of blobs during
the grace period. It is still exempt from the limit of 5 GiB, so a client needs a timeout that fits the object.

**Alternatives.** A blob without content that records only the new attributes would be faster. Salvage would have to join it with a version that may itself be
lost, re-encrypted or collected.

**Tests.** `TestRestoreKeepsACopyOntoItself` in test/salvage, and `TestSelfCopyOfAttributesKeepsETag` in test/s3api.
