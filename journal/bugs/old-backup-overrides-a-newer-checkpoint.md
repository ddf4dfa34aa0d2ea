# A backup from before the upgrade was restored over a newer checkpoint

**Found by** an independent test of the operator's tools.

**Symptom.** The metadata disks and every log directory were lost. `restore BACKUP` with a backup of release 0.4.0 exited with 0 without `--accept-loss`, and 20 deleted objects existed again. The data disks had a checkpoint with the deletes.

**Cause.** A backup without a recovery log implies `--accept-loss` if the cluster never had a log. The test for that asked only for frames, which are in the log directories.

**Fix.** It also asks for the anchors on the data disks, and the restore refuses if one exists. The fix has no cost.
A cluster that loses every log directory before it has saved its first anchor needed [a further fix](old-backup-hides-lost-frames.md).

**Test.** `TestBackupWithoutARecoveryLogIsRefusedOnceTheDisksHaveOne`.
