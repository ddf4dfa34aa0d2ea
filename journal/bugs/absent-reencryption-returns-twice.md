# A second restore duplicated an upload whose re-encryption the first had not seen

**Found by.** The review of [an earlier fix](second-restore-duplicates-reencryption.md), from the code.

**Symptom.** 20 uploads were re-encrypted after the backup. One of two disks was absent during a restore, and present during a second restore of that backup.
The bucket then had 31 versions.

**Cause.** A re-encryption names the salt of the client's upload. The first salvage copied that upload under a new salt, and collection removed the original.
The copy recorded only the re-encryptions that the salvage had found, and the second restore discarded the receipts, so nothing joined the two.

**Fix.** Every salvaged copy records the salts of its upload and of the earlier copies. Each salt stands for one re-encrypted version, as the upload itself does.
A copy that is marked as failed or incomplete stands for none, since the copy back would leave it although the re-encryption proves its commit.

That left 25 versions, because the reverse happens too: the first salvage copies the re-encryption, and the absent disk has the upload. Such a copy already recorded the
upload's salt. It now replaces the upload, and leaves the receipts that a later run for a late disk needs.

**Cost.** One metadata entry on each copy, which grows by 33 bytes with each restore that copies it again. The copies that release 0.3.0 has written lack it.

**Tests.** `TestSecondRestoreReturnsAnUploadOnceIfTheFirstMissedItsReencryption` in test/salvage, and
`TestReencryptionFromAnAbsentDiskMatchesACopyOfItsCollectedUpload` and `TestUploadFromAnAbsentDiskMatchesACopyOfItsCollectedReencryption` in internal/ops/salvage.
