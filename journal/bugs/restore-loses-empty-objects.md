# A restore lost the empty objects that followed the backup

**Found by.** The design of the restore, which recorded it as a limit.

**Symptom.** An empty object got 404 after a restore. A key that had been overwritten with one had its former content again.

**Cause.** An empty body had no blob, so only the lost log knew of it.

**Fix.** From format 4 on, it gets a sealed blob of 16 bytes, which has the descriptor that salvage reads.

**Cost.** An empty PUT costs as much as a small one, and needs N writable data nodes. Repair, fsck and re-encryption count its blob. After that blob is collected,
`restore --until` cannot return a deleted empty object, like any other.

**Test.** `TestRestoreKeepsEmptyObjects` in test/salvage. The tests of fsck, of re-encryption and of the blob boundaries now expect the further blob.
