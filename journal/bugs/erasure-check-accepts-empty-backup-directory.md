# `check-erased` accepted a directory without the backups

**Found by** an independent test of the manual.

**How it showed.** With `--backups` on an empty directory, as on another host or an unmounted volume, the check passed while a running archive had the deleted keys.

**Cause.** A directory without an old backup counted as clear, even if it had no backup at all.

**Fix.** A directory without any backup is a holder. So is an archive that has reported its progress in the last three minutes, if no given directory has one.

**Cost.** Once the last backup is removed, the check needs `--no-backups` in place of the directory.

**Test.** `TestDirectoriesWithoutTheBackupsAreHolders`.
