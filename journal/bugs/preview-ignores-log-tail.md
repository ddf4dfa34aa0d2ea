# The preview of a restore ignored the end of a stale backup's log

**Found by.** A review of the [log's end in stale backups](stale-backup-lacks-log-tail.md).

**How it showed.** `restore --dry-run` described an earlier state than `restore` produced.

**Cause.** The preview builds its own index, from the backup's applied state alone.

**Fix.** It applies `raft-tail` too.

**Cost.** None.

**Test.** `TestIndexOfStaleBackupIncludesEndOfLog`.
