# A third restore duplicated a re-encrypted upload

**Found by** the independent test of recent fixes.

**How it showed.** A backup from between `salvage` and the copy back was restored twice, each time after re-encryptions. One PUT then had two versions. The current content was right.

**Causes.** Each copy back gives the salvaged copy another version ID. Its re-encryptions therefore have one `ReplacedSalt` and different `ResealedVersion`s, as those of two versions that share blobs do.
A salt also joins only neighbours in the sequence of an upload, its copies and their re-encryptions. Once collection had removed one from the middle, nothing joined the others, so the result depended on timing.

**Insufficient attempt.** `mergeForkedVersions` joins re-encryptions with one salt and one time from different lineages. The unit test passed, but three random histories on real processes still had 110 to 120 keys with duplicates.

**Fix.** Each re-encryption and salvaged copy also records the ID of the client's upload. Salvage skips one whose upload is in the salvage bucket, or has been copied back since the last restore.
A version that an undo may have created records no ID, so it still returns separately. The three histories then had no duplicates.

**Cost.** One receipt for each copied upload, and one lookup for each re-encrypted version.

**Tests.** `TestThirdRestoreReturnsAReencryptedUploadOnce` in `internal/ops/salvage`, and `TestThirdRestoreReturnsAnUploadOnceIfOnlyItsOriginJoinsItsCopies` in `test/salvage`.
