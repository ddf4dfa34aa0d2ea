# Three forms of `restore` called a re-encrypted version lost

**Found by** a review of [the fix for `restore --until`](restore-until-ignores-reencrypted-blobs.md).

**How it showed.** A photo was re-encrypted after a backup, and its first blob was collected. `restore --dry-run` and `--accept-loss --until` listed it under `no bytes`, although `finish-restore` recovered it. `--revert` listed it as `lost`, and did not bring it back.

**Cause.** They looked only for the blobs that the backup names.

**Fix.** They use the search of `finish-restore`, which finds the later blobs by their descriptors. That needs the data keys of a running cluster. A dry run without one says that it has not searched.

**Cost.** The first missing blob makes the command list every disk, and read the records of the blobs that are newer than the backup. `--until` keeps its search of the log, which is far shorter.

**Correction.** An independent test of this fix found that it missed coded objects, because it compared the stripes with the running index instead of the backup's.

**Tests.** `TestEveryRestoreFindsTheBlobsOfAReencryptionAfterItsBackup`, and the re-encryption in `TestCodedObjects`.
