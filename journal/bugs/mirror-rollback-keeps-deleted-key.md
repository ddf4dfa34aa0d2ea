# A rollback left a deleted key in the queue

**Found by** the independent test of recent fixes.

**How it showed.** A mirror of release 0.3.0 sent a delete between two runs of this release. The key was in `--dir` after the reported erasure.

**Cause.** That release does not know the rows of copied keys, and the scan after the upgrade only added rows.

**Fix.** That scan also visits the stored keys, which costs a second lookup for each.

**Test.** `TestUpgradeAfterARollbackErasesTheDeletedCopiedKeys`.
