# A rotated data key could be lost together with the index

**Found by.** A reading of the code, and the independent reproduction of known bugs.

**How it showed.** After a backup, `data-key rotate` and a PUT, the metadata disks and every copy of the cluster secret were lost. The
backup was restored, but the object could not be decrypted.

**Cause.** A new key sealed at once. Its only copies were in the index, and on the data disks under the secret.

**Fix.** In a cluster that has recorded a backup, a rotated key seals nothing until a backup holds it. `backup` notes the pending key
before its copy and activates it afterwards, and an archive does so once it has the key's entry. `data-key rotate --now` skips the
wait, for a key that has leaked.

**Cost.** A rotation takes effect only with the next backup, which must be of this release. The key has one more field, from format 4
on. The first key cannot wait, so [a backup creates it](first-data-key-newer-than-backup.md).

**Alternatives and wrong guesses.** Wrapping the new key under the former one would let the old backup open it, but also whoever has
stolen the former key.

**Test.** `TestRotatedDataKeySealsOnlyOnceABackupHoldsIt`. `TestRestoreActivatesPendingDataKey` shows that a restore does not return to the former key.

`data-key reencrypt` first refused a pending key. That broke the documented sequence of a rotation and a re-encryption, so it now activates
the key and asks for a backup. Until that backup, the re-encrypted objects depend on the cluster secret, as they did before.
