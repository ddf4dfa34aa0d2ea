# A restore to a later time dropped versions that the first restore had copied

**Found by.** The independent tests of the recovery tools and of the operator's commands.

**Symptom.** After a restore to one time and then to a later one, 6 to 8 of 20 versions were dropped as being on no disk, although the same run had
salvaged their bytes.

**Cause.** The first salvage wrote new blobs, and collection removed the originals, which the later index names.

**Fix.** A version of the backup gets its bytes back in place from a salvaged copy with its ETag, size and time, as from a re-encryption.

**Cost.** Those bytes are copied also if the originals still exist.

**Tests.** `TestRestoreOfALaterBackupRepairsVersionsFromTheCopiesOfAnEarlierRestore` in test/salvage.
