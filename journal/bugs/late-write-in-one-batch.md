# An abandoned write undid a change of its own batch

**Found by** a review of [the probe of a silent connection](retransmitted-write.md).

**Symptom.** A retransmitted DELETE destroyed another client's upload that had reached the same gateway a millisecond earlier. So did the held first attempt of a client that numbers no retries.

**Cause.** Both rules lower the command's known log index, and leave the rest to the check for conflicts. That check ignored the command's own batch, so that the writers of a busy key can share one.

**Fix.** From format 6, the preceding commands of the batch count for a command that needs a probe (`ConflictsWithBatch`), and for one that follows its retry.

**Cost.** Such a write takes the probe, or gets the 503, that it would have got in the next batch. A write on an idle connection has 4 more bytes in the log.

| Option | Outcome |
|---|---|
| Let the start of the silence be the command's deadline in the gateway's ordering of a batch | Rejected on paper: each write on an idle connection would need a batch of its own |
| Postpone the command if its batch changes its target | Rejected on paper: only the index knows which command follows a retry, so every client with a wrong clock would write a busy key once per batch |

**Tests.** `TestRetransmittedWriteUndoesNoChangeOfItsBatch` and `TestHeldDeleteUndoesNoUploadAfterItsRetry`.
