# A restore drill on a removed member fenced the serving group

**Found by** the independent test of the fixes. It is a regression of [the fence for a replaced group](old-majority-serves-after-restore.md), and was in no release.

**How it showed.** A member was removed from a group of five, and a backup was restored on it as a drill. Another removed node was still running,
or a member that had missed the removal returned. Every member of the serving group then fenced itself durably, and no object was readable.

**Cause.** The node with the outdated member list probed the removed address, found a newer lineage and fenced itself. Its peers adopted the fence without evidence of their own.

**Fix.** No member adopts this fence. Once the leader is fenced, the others probe every member themselves. A node does not fence itself while it knows that its
member list may be outdated, and its fence ends when an unfenced peer reports a newer list.

**Cost.** An old member that cannot reach the restored one stays unfenced. The client's check of the first state still applies.

**Test.** `TestRestoreOnARemovedMemberLeavesTheGroupServing`.
