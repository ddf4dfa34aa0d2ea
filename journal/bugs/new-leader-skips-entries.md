# A leader on a new disk left a gap in the recovery log

**Found by** an independent test of the commit path.

**How it showed.** While two of three log nodes were down, a member got an empty disk and then became the leader. After the nodes returned, the status said that a restore would be exact, but the restore reported a gap and lacked 20 acknowledged objects.

**Cause.** The member's snapshot included entries that no frame had stored, so its Raft log lacked them, and its first frame skipped them. Nothing recorded that.

**First fix.** Such a leader transferred leadership, and skipped the entries if no other member had taken over after 2 s. A timeout proves nothing, and an independent test showed two members without the entries that passed leadership to each other and then skipped them.
The test on real processes depended on that timeout too. A member with a nearly full disk, or a pass of erasure, could also truncate entries that no frame had.

**Fix.** The leader fetches the entries from the other members, by a call that does not wait until they are stored. It skips them only once every member has answered that it lacks them.
No member truncates or erases its log beyond the stored index. The transfer of leadership and its timeout are gone.

**Cost.** If only a silent member may hold the entries, changes and reads get 503 until it answers or is removed, and the error names it. A pass of erasure does not count while the member cannot tell that its entries are stored.

**Regression.** An independent test of that fix found that a leader waited without end for running members of release 0.5.0, which lack the call.
The leader now transfers leadership to such a member if no other has sent the entries within 2.5 s. That member stores them, or skips them if it lacks them too, as its release always did. `TestLeaderTransfersLeadershipToAMemberThatCannotSendEntries` shows this.

**What remains.** If every member gets an empty disk and a snapshot during one outage of the log nodes, none has the entries. The leader skips them, [the audit](../recoverability-audit.md) shows the gap, and a checkpoint closes it.
A snapshot would have to carry the unstored entries. `TestKnownBugReplacementOfEveryMemberLeavesAGap` shows this.

Reads wait with the changes, because a snapshot does not say which keys its unstored entries have changed. An independent test found that, and `TestKnownBugSilentMemberWithUnstoredEntriesBlocksReads` shows it.
The same addition to the snapshot would fix it, and has not been tried. The fetch stays, because the gap that it prevents loses acknowledged changes, and `member remove` ends the wait.

**Rejected.** The audit alone leaves the gap open while no partition takes a segment, as with two of three data nodes, although deletes are acknowledged then.

**Tests.** `TestLeaderFetchesTheEntriesThatItLacks`, `TestLeaderWaitsForASilentMemberThatMayHoldItsMissingEntries`, `TestLogKeepsUnstoredEntriesBeyondItsLimit`, `TestIndexIsRestorableAfterANewMemberHasLed`,
`TestFrameAuditFindsSkippedEntries`, and the schedule `entries-on-no-member` of the simulation, whose random seeds no longer reach a gap.
