# After a re-encryption, a second restore made an overwritten version current

**Found by.** The independent test of the operator's tools.

**Symptom.** After a restore, `data-key reencrypt` and another restore of the same backup, 13 of 60 keys served their first upload instead of their second.

**Cause.** The disks held the upload, its salvaged copy and the re-encryption of that copy. Salvage kept one of the first two, and compared only that one with the
salt that the re-encryption names. An unmatched re-encryption became another version, with the time of the copy back.

**Fix.** It compares the salts of the upload and of all its salvaged copies.

**Cost.** None.

**What remains.** Shown in a unit test, not on a cluster: once the upload and its copy are collected, the re-encryption has only the time of the copy back. It is then ordered after a
later upload of the key that was copied back with it and has not been re-encrypted.

**Tests.** `TestReencryptionOfASalvagedCopyIsADuplicateOfTheUpload` in internal/ops/salvage.
`TestKnownBugReencryptionOfACollectedCopyIsOrderedTooLate` shows what remains.
