# A GET returned a deleted object after one metadata disk was rolled back

**Found by** an independent test of the commit path of 0.5.0, in 5 of 5 runs.

**Symptom.** A DELETE was acknowledged with its entry on members A and B. A returned on an older disk and elected a leader with C, which overwrote the entry in B's log.
The log nodes were down, so that leader rightly served nothing. But B and C answered quorum reads, and a GET returned the deleted object.

**Cause.** `AnswerQuorumRead` required only that the process had seen some confirmed term, because Raft keeps every commit in the log of a member that has not restarted.
That is false once a member with an old disk has voted: the leader that it elects overwrites committed entries.

**Fix.** One predicate, `isConfirmed`, says whether an entry is in the log of a confirmed leader. A quorum read applies it to the last appended entry, after the answer is built and against the confirmation from before.
Commits and reads through the leader apply it to their view. They had accepted the confirmation of any later term, which may belong to another branch of the log, and now need a log that holds both terms.

A check of the applied term would have been one line. It was not built, because a probe speaks for the whole log, and the argument would then rest on the change table never forgetting an overwritten entry.

**Cost.** From a new leader's first entry until its confirmation, lookups go through ReadIndex and wait. That is one round trip, or up to 250 ms if log nodes are silent.
If the leader has to start cold and the log nodes are down, reads now stop on every member, where they had continued unsafely.

**Tests.** `TestQuorumReadIsRefusedOnceTheLogHasAnEntryOfAnUnconfirmedTerm` and `TestConfirmationOfALaterTermDoesNotCoverAnotherBranch` in `internal/meta/commit`.
