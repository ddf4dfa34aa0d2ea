# A leader on a new disk left a gap in the recovery log

**Found by** an independent test of the commit path.

**How it showed.** While two of three log nodes were down, a member got an empty disk and then became the leader. After the nodes returned, the status said that a restore would be exact, but the restore reported a gap and lacked 20 acknowledged objects.

**Cause.** The member's snapshot included entries that no frame had stored, so its Raft log lacked them, and its first frame skipped them. Nothing recorded that.

**Fix.** Such a leader transfers leadership, and the next one stores the entries. Every voter may lack them, so a member resigns once for each other voter and waits 2 s for each transfer. It then skips the entries as before.
[The audit](../recoverability-audit.md) finds that gap within a tick, the status shows it, and a segment from another member or a checkpoint closes it.

**Cost.** One more election in this case. If no voter has the entries, changes wait for up to two elections for each of three members, or for 2 s.

**Rejected.** The audit alone leaves the gap open while no partition takes a segment, as with two of three data nodes, although deletes are acknowledged then. Fetching the entries from a follower needs a call that serves unstored entries.

**Tests.** `TestIndexIsRestorableAfterANewMemberHasLed`, `TestLeaderThatLacksEntriesLeavesThemToItsSuccessor` and `TestFrameAuditFindsSkippedEntries`.
