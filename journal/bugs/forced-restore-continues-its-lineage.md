# A restore without silent nodes reused sequencers and version IDs

**Found by** two independent tests, one of the events and one of the operator's tools.

**Symptom.** The newest changes were only on data nodes that did not answer, and `restore --give-up-silent-nodes` continued without them. No `EventsLost` notice followed.
New events had lower sequencers than the lost ones, so a receiver discarded them, and 50 of 50 new versions had the IDs of lost ones.
By the code, `member confirm` after a rollback did the same.

**Cause.** Only a new lineage skipped the IDs, raised the sequencers and recorded the loss. The forced restore and the confirmation continued the lineage, although they may give up entries too.

**Fix.** A restore that has given up a node starts a new lineage, and opens the cluster. It keeps the lineage only if the flag was not needed.
The first version always opened it. Another independent test found that a revoked key then read objects if an earlier `--accept-loss` had left the cluster closed. Such a cluster now stays closed.
A confirmation at a cold start has a running log, so it cannot start a lineage. Its entry instead sets `Header.Branch` to the leader's clock, skips the IDs and records the loss. The sequencers begin with that number.

**Cost.** After a forced restore, collection is off until `finish-restore`, even if nothing was lost. In return, a silent node that comes back no longer fences the members, and its uploads are salvaged.
`--until` and `--revert` refuse such a restore, and the repetition of a finished one fails instead of saying that nothing has changed. A confirmation that lost nothing still sends a notice. `Header.Branch` and `AbandonLogNodes.WallTime` need format 6.

**Rejected.** The restore could have changed the rows and kept the lineage. The next restore would then replay the log from the same checkpoint without that change.
An entry at the start of the restored group has no such flaw, but every witness of the lost entries would still fence the group.

**Tests.** `TestRestoreWithoutSilentNodesStartsALineage`, `TestRestoreWithoutSilentNodesKeepsTheClusterClosed` and `TestConfirmationOfARolledBackLogReusesNoIDAndNoSequencer`.
