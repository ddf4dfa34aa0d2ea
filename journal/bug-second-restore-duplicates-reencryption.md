# A second restore duplicated re-encrypted uploads

**Found by.** The independent test of the fixes.

**Symptom.** Two versions of each key were uploaded and re-encrypted after the backup. The backup was restored, and again 20 s after `open`.
36 of 100 keys then had three or four versions. The current content was right.

**Cause.** Collection had removed the client's upload, but not yet its re-encryption. A re-encryption names the salt of that upload, and the first
salvage's copy has another salt, so both returned.

**Status.** Open. The salvaged copy could record the re-encryptions for which it stands.

**Test.** `TestKnownBugSecondRestoreDuplicatesAReencryptedUpload` in internal/ops/salvage.
