# A second restore duplicated re-encrypted uploads

**Found by.** The independent test of the fixes.

**Symptom.** Two versions of each key were uploaded and re-encrypted after the backup. The backup was restored, and again 20 s after `open`.
36 of 100 keys then had three or four versions. The current content was right.

**Cause.** Collection had removed the client's upload, but not yet its re-encryption. A re-encryption names the salt of that upload, and the first
salvage's copy has another salt, so both returned.

**Fix.** A salvaged copy records the version and the replaced salt of each re-encryption for which it stands, and a later salvage treats those as its duplicates.
The salt alone would not do, because versions that share blobs have the same one.

**Cost.** One metadata entry on such a copy. A re-encryption whose disks were all absent when the copy was made needed [another fix](absent-reencryption-returns-twice.md).

**Test.** `TestSecondRestoreReturnsAReencryptedUploadOnce` in internal/ops/salvage.
