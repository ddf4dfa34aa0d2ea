# A restore gave a version the bytes of another upload with the same MD5 digest

**Found by.** The independent test of the fix for [repeated restores](repeated-restores-drop-versions.md), which caused it.

**Symptom.** A key had two versions of equal size with a crafted MD5 collision. After the backup, one was deleted and collected, and the other re-encrypted.
After a restore, the deleted version returned the other's bytes.

**Cause.** Salvage matched copies to a version without blobs by size and ETag alone.

**Fix.** Salvage seals the copy's content in memory with the version's data key and salts, and compares the CRCs with those in its manifest. They cover the GCM tags, so a client
cannot craft a collision. That needs no stored field, and holds for multipart versions too. A blob of format 1 has only the CRC of its content.

**Cost.** Salvage reads such a copy once more, also in a dry run.

**Failed attempt.** The first fix compared S3 checksums. A version may have none, and a CRC of the content can be made to collide too.

**Tests.** `TestRestoreDoesNotRepairAVersionFromACopyWithAnotherChecksum` and `TestRestoreDistinguishesVersionsWithEqualMD5AndNoChecksum` in test/salvage.
