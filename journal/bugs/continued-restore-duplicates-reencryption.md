# A backup between salvage and the copy back returned a re-encrypted upload twice

**Found by** the independent test of recent fixes.

**How it showed.** After the restore of that backup, one PUT had two versions.

**Cause.** The backup had the copy in `salvaged-BUCKET`, and the disks only its re-encryption. Salvage repaired the copy, and also took the re-encryption for another upload.

**Fix.** A re-encryption counts as salvaged if it names a copy that an interrupted restore has left for the copy back.

**Test.** `TestBackupBetweenSalvageAndCopyBackReturnsAReencryptedUploadOnce` in `test/salvage`.
