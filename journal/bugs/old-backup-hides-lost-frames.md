# A backup of format 4 was restored although frames were lost

**Found by** a review of [the fix that consults the anchors](old-backup-overrides-a-newer-checkpoint.md).

**How it showed.** A cluster was upgraded from 0.4.0, and lost its index and every `--log-dir` before its first checkpoint. `restore BACKUP` with a backup of format 4 exited with 0,
and dropped the acknowledged changes without `--accept-loss`.

**Cause.** The restore took a cluster without frames and anchors for one that never had a recovery log. A node writes its first anchor only after the first segment, and a new tail file answers like one that never got a frame.

**Fix.** Each data disk already records the log directories that it has lost. Its node now reports that with its other evidence, and such a node cannot attest that there was no log.
The restore then searches for the end of the log, fails, and names `--accept-loss`.

**Cost.** One field in a reply. A cluster that is held at format 4 and has lost a `--log-dir` needs `--accept-loss` too, which the manual prescribes for that format.

**Rejected.** An anchor before the first frame would put a write to the hard disk on the commit path, and a full disk would have to refuse the frame or break the rule.

**Test.** `TestBackupWithoutARecoveryLogIsRefusedBeforeTheFirstAnchor` in `test/upgrade`.
