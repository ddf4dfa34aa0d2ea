# A crash just after a membership change left no leader

**Found by** the independent test of the core. Release 0.3.0 has it too.

**How it showed.** `member remove` succeeded, the removed nodes were stopped, and all members were killed within a second. A majority of the
remaining members elected no leader, and the status asked for the removed nodes. The same could follow `member add`.

**Cause.** A change takes effect when it is applied, but neither the index nor the commit index is synced then. The commit index reaches the disk
with the next entry. Every member therefore restarted with the former voters, and needed their majority.

**Fix.** A leader that has applied a change proposes an empty entry. Once that is committed, a majority of the new voters has synced the commit of the change,
so every majority has a member that reports it to the rest. The leader returns no member list until then, which holds back `member add` and `member remove`.
`init`, `restore` and `member resolve` promote learners too, and wait in the same way.

**Cost.** One more commit for each change.

**Alternatives.** Syncing only the leader's commit index fails if the majority that restarts lacks the leader.

**Limit.** A crash of all members before the command has succeeded can still need a majority of the former voters. Stop a node only after its removal.
This is a documented limit (`TestCrashDuringAMemberChangeNeedsTheFormerVoters`); starting the former voters ends the outage.
The fix needs an upgraded leader: one of release 0.3.0 proposes no empty entry, and answers at once.

**Test.** `TestMajorityOfNewMembersRestartsAfterAChange` and `TestMembershipIsSyncingUntilAMajorityStoresAFurtherEntry`.

**Effect on another test.** With the empty entry, the voters in `TestVotersThatForgotARemovalElectALeader` kept the commit of the removal, so it passed
with the planted bug "voters forget a removal". It now stalls their disks before that entry, and checks that they restart without the commit. Its assertion is unchanged.
