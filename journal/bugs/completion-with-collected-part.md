# A completion after a restore was acknowledged without its bytes

**Found by.** The test that followed users' reports about other object stores.

**Symptom.** A part was uploaded again after the backup, and its first blob was collected. After `restore --open` the completion got 200 and replaced
the key's object. `finish-restore` then dropped the new version.

**Cause.** The completion linked the restored rows of the parts, which only `finish-restore` compares with the disks. A copy of an object onto itself
reuses blobs in the same way.

**Fix.** From format 4 on, the index refuses both writes if one of their blobs is from the backup, and its partition has no verified copy. The refused
completion is [recorded](failed-upload-copied-back.md), or the copy back would apply it.

**Cost.** These requests get 503 until the partition is verified, which takes until `finish-restore` if any of its blobs was collected. A backup of an
older format has the former behaviour until the leader has raised the format.

**Alternatives.** The first fix refused them until the end of the restore. That broke test/formats, which completes an intact upload after `restore
--open`.

**Tests.** `TestWritesThatReuseBlobsOfTheBackupWaitForAVerifiedCopy` in internal/meta/index, and
`TestCompletionThatTheRestoredIndexRefusesIsNotCopiedBack` in test/salvage.
