# A re-encrypted upload returned as two versions

**Found by.** The independent test of the recovery tools.

**Symptom.** An upload was made and re-encrypted after the backup. It returned twice, so a delete by ID left it readable. Two re-encryptions of a
version of the backup made a run fail with 'does not begin with blob'.

**Cause.** Salvage identifies an upload by its request, and each re-encryption is another request.

**Fix.** A re-encryption records the salt of the client's upload, which it takes from the descriptor of the blob that it replaces. Salvage keeps the client's upload,
or else the newest re-encryption of each version. Its receipts name those salts and versions, so a run for a late disk recognizes another form of a salvaged upload.

Release 0.3.0 recorded no salt. Its re-encryption belongs to the last upload in the minute before the version's commit, if their headers and SHA-256 digests are equal.

**Cost.** 18 bytes in such a descriptor, and the read of one descriptor for each re-encrypted version. Salvage writes one to three more receipts for each upload.

**Alternatives and wrong guesses.** Equal content alone does not identify an upload, because clients write the same bytes twice. The first version recorded the salt of
the replaced blob. With the receipts it still failed the test, and passed once a second re-encryption no longer needed the first to find its upload.

**Tests.** `TestReencryptedUploadReturnsAsOneVersion` and `TestReencryptedUploadDoesNotReturnAgainFromALateDisk` in test/salvage, and
`TestReencryptionWithoutASaltIsADuplicateOnlyOfItsUpload` in internal/ops/salvage.

The test of the late disk uses two re-encryptions, whose times are equal. With one it showed the bug only in some runs, because a late upload stays as `older`
unless its time reaches that of its re-encryption, which is the commit's millisecond.
