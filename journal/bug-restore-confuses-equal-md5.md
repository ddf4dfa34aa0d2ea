# A restore gave a version the bytes of another upload with the same MD5 digest

**Found by.** The independent test of the fix for [repeated restores](bug-repeated-restores-drop-versions.md), which caused it.

**Symptom.** A key had two versions of equal size with a crafted MD5 collision. After the backup, one was deleted and collected, and the other re-encrypted.
After a restore, the deleted version returned the other's bytes.

**Cause.** Salvage matched copies to a version without blobs by size and ETag alone.

**Fix.** A re-encryption computes the version's checksum, refuses content that differs, and stores the checksum with the blobs. Salvage skips a copy
whose checksum has the version's algorithm and another value.

**Cost.** A re-encryption computes one more checksum. If the colliding copy has no checksum of that algorithm, salvage reports a failure for the version.

**Open.** A version without a checksum, and a multipart version, are still matched by size and ETag. A CRC can be made to collide too.
The earlier fix stays, because its bug lost objects without crafted content.

**Tests.** `TestRestoreDoesNotRepairAVersionFromACopyWithAnotherChecksum` and `TestKnownBugRestoreConfusesVersionsWithEqualMD5AndNoChecksum` in test/salvage.
