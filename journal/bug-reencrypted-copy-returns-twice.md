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
