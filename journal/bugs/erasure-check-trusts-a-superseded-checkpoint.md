# `check-erased` trusted an earlier checkpoint of the recovery log

**Found by** reading the code, during an independent test of the operator's tools.

**How it showed.** Not on a running cluster. After a restore from an old backup, a member's files have erased keys again, and so does the next checkpoint on the data nodes. The index still said that those keys had left the recovery log.

**Cause.** The records of released checkpoints only grew, on the assumption that each checkpoint has erased at least as much as the one before.

**Fix.** A complete checkpoint lowers every record to what it has erased itself.

**Cost.** This needs format 6. After such a checkpoint, `recovery_log` is a holder again until the next one has replaced it.

**Test.** `TestCheckpointOfAMemberThatHasErasedLessWithdrawsTheRelease`.
