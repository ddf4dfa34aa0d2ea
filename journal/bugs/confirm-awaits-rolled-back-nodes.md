# `member confirm` did not end an outage if the same log nodes were chosen again

**Symptom.** Seed 971 of 1,500 in the simulation did not converge. Two of three data disks were rolled back, and the metadata group started cold. The status asked for `member confirm`, and asked again after each one.

**Cause.** The command abandons the log nodes, and the controller chose the same three files again, because a rollback keeps a file's ID. The search awaits the new set. It counted two of them as silent, since the last frame named entries that they had synced and lost.

**Fix.** The operator has accepted that rollback, so a frame from before the command is no longer evidence against a node. A later frame still is.

**Test.** `TestConfirmedLogContinuesOnItsRolledBackNodes`.
