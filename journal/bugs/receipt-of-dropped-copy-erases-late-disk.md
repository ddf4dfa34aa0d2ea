# The receipt of a dropped copy let a late disk erase an upload

**Found by** the independent test of the fixes. It was a regression of the fix in [third-restore-duplicates-reencrypted-upload.md](third-restore-duplicates-reencrypted-upload.md).

**How it showed.** A backup from between `salvage` and the copy back was restored after a re-encryption, with 3 of 6 disks away. The disks returned, and `finish-restore` exited with 0. Up to 14 of 200 keys were in no bucket, and the late disks then deleted their bytes.

**Cause.** The copy back links the backup's salvaged version even if it has no bytes, and writes its receipts. The version is then dropped. The late re-encryption has other blob IDs, so it did not count as dropped, and salvage skipped it because of the origin receipt.

**Fix.** The origin receipt names the first blob of the version. If that blob was dropped, every upload with the same origin counts as dropped, so no receipt of the first copy applies to it. It goes to `salvaged-BUCKET`, and `copy-back --keys` returns it.

**Cost.** Up to two lookups for each upload that salvage finds.

**Test.** `TestLateDiskReturnsTheReencryptionOfADroppedCopy` in `test/salvage`, with the re-encryption in either bucket.
