# A re-encrypted upload returned as two versions

**Found by.** The independent test of the recovery tools.

**Symptom.** An upload was made and re-encrypted after the backup. It returned twice, so a delete by ID left it readable. Two re-encryptions of a
version of the backup made a run fail with 'does not begin with blob'.

**Cause.** Salvage identifies an upload by its request, and each re-encryption is another request.

**Fix.** A re-encryption records the salt of the blob that it replaces. Salvage keeps the client's upload, or else the newest re-encryption of each
version.

**Cost.** 18 bytes in such a descriptor.

**Alternatives.** Equal content does not identify an upload: clients write the same bytes twice, and the digest of a multipart object changes.

**What remains.** A re-encryption by release 0.3.0 has no salt. An upload also returns twice if one of its two forms is only on late disks.

**Tests.** `TestReencryptedUploadReturnsAsOneVersion` in test/salvage. `TestKnownBugReencryptedUploadReturnsAgainFromALateDisk` there, and
`TestKnownBugReencryptionWithoutASaltReturnsTwice` in internal/ops/salvage, are expected to fail.

The first of those relied on random placement to separate the two forms of some upload, and once did not show the bug on a busy machine, probably because the gateway preferred one disk.
Looking the copies up did not help: it still failed in 4 of 6 runs, although half of the keys had their forms on different disks. A late upload stays as `older`
unless its time reaches that of its re-encryption, which is the commit's millisecond. The test now uses two re-encryptions, whose times are equal.
