# A running node of an earlier release was shown as dead

**Found by** an independent test of the status reports.

**How it showed.** A data node was dead during an upgrade, and came back with its old binary. The members refused it, and the status advised starting it again.

**Cause.** The transport refuses such a process before any handler runs, so the controller, which lists refused nodes, never saw it.

**Fix.** Each member records the processes that it refuses for their format, and the leader collects the records with its poll of the members' releases. The status lists them as running but refused, in place of the advice for a dead node.
A data node is named by its advertised address. A process whose calls do not identify it is listed by its host once it has called for 15 s, which leaves out a mistaken command.

**Cost.** A member decodes the heartbeats and address checks that it refuses, and keeps at most 256 records.

**Failed.** The first version read only heartbeats. A node that has had no answer since its start does not know the leader and sends none, which only the test with the real old binaries showed.

**Test.** `TestStatusNamesEachProcessThatBlocksTheUpgrade` in `test/upgrade`, and `TestNodeThatSeveralMembersRefuseIsListedOnce`.
