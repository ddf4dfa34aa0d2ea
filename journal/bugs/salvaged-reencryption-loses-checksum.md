# A re-encrypted multipart upload lost its checksum in a restore

**Found by** the second independent test of the operator's tools.

**How it showed.** It was uploaded and re-encrypted after the backup. After `finish-restore`, HEAD returned no checksum.

**Cause.** The re-encryption named the algorithm in its descriptors only if it could compare the value, which takes a single part.

**Fix.** It always names the algorithm, and compares the value only for a single part.

**Cost.** The re-encryption of a multipart object computes its checksum.

**Test.** `TestReencryptedMultipartUploadKeepsItsChecksumThroughARestore` in `test/salvage`.
