# A full node blocked the repair of its own damage

**Found by** the independent test of the data plane.

**Symptom.** A node restarted full and with a damaged segment. Eight partitions stayed at two copies, although five nodes had room.

**Cause.** The leader replaces a full owner only if its confirmation is zero. After a restart the field holds the former incarnation.

**Fix.** A full node that finds blobs missing reports the loss of those partitions, which clears the field. Testing for the current incarnation instead would have replaced every full node at each restart.

**Cost.** One commit.

**Test.** `TestFullOwnerReportsOnlyThePartitionsThatItLacksAfterARestart` in `internal/data/reconcile`.
