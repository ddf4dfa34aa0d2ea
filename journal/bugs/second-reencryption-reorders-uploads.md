# After two re-encryptions and two restores, an overwritten upload became current

**Found by.** The independent test of the recovery fixes.

**Symptom.** Backup; PUT `old`; re-encrypt; PUT `new`; restore; re-encrypt; restore the same backup. GET returned `old`, and the key had three versions.

**Cause.** Salvage let an upload and all its salvaged copies stand for one re-encrypted version. The first re-encryption used that match up. The second, which had replaced
a salvaged copy, became a separate upload with the time of the copy back.

**Fix.** The upload and each of its copies are matched separately.

**Cost.** None.

**Tests.** `TestReencryptionsOfAnUploadAndOfItsSalvagedCopyAreBothDuplicates` in internal/ops/salvage.
