# After a re-encryption, a second restore made an overwritten version current

**Found by.** The independent test of the operator's tools.

**Symptom.** After a restore, `data-key reencrypt` and another restore of the same backup, 13 of 60 keys served their first upload instead of their second.

**Cause.** The disks held the upload, its salvaged copy and the re-encryption of that copy. Salvage kept one of the first two, and compared only that one with the
salt that the re-encryption names. An unmatched re-encryption became another version, with the time of the copy back.

**Fix.** It compares the salts of the upload and of all its salvaged copies.

That was not enough once the upload and its copy were collected. The re-encryption then had only the time of the copy back, and followed a later upload of the key.
It now takes the upload's time from the receipt of the copy back.

**Cost.** One lookup for each re-encrypted version.

**Tests.** `TestReencryptionOfASalvagedCopyIsADuplicateOfTheUpload` in internal/ops/salvage, and
`TestReencryptionOfACollectedCopyKeepsTheOrderOfItsUpload` in test/salvage. The latter replaces a unit test that built the wrong descriptor itself.
# A second restore duplicated an upload whose salvaged copy was re-encrypted

**Found by** the independent test of recent fixes.

**How it showed.** One PUT followed a backup by several grace periods. After a restore, `data-key reencrypt`, a grace period and a second restore of that backup, it had two versions.

**Cause.** The client's blob had a generation ahead of the restored index, so it outlived the salvaged copy that the re-encryption had released.
The re-encryption named only the salt of that copy, and only the copy named the upload.

**Fix.** The re-encryption of a salvaged copy also records the copy's salvage ID, and later re-encryptions pass it on. Salvage then treats the replaced salt as one of that upload.

**Cost.** About 20 bytes in such a descriptor. The re-encryptions of release 0.3.0 lack the ID.

**Tests.** `TestSecondRestoreReturnsAnUploadOnceIfItsCopyWasReencrypted` in test/salvage, and `TestReencryptionOfACollectedCopyMatchesItsUpload` in internal/ops/salvage.
