# A restore waited without end for members that had fenced themselves

**Found by** an independent test of the operator's tools.

**Symptom.** A gateway ran through the loss of the index and of the data nodes with the newest changes. `restore --give-up-silent-nodes` then printed nothing and did not end.

**Cause.** The gateway's witness fenced the restored members. The command waited for the cluster to serve, and never asked the members for their state.

**Fix.** That restore now [starts a lineage](forced-restore-continues-its-lineage.md), which an old witness cannot fence. An exact restore can still be fenced, for example if all data disks were rolled back.
The command therefore probes the members while it waits, and fails with the missing entry and the next step. The fix has no cost.

**Tests.** `TestRestoreWithoutSilentNodesStartsALineage` and `TestRestoreReportsAFenceByTheWitnessOfAGateway`.
