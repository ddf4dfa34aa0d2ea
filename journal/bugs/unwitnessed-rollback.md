# A rollback of metadata disks lost acknowledged writes unnoticed

**Found by.** The simulation, and again the independent reproduction of known bugs on real processes.

**How it showed.** First, every process crashed and all metadata disks lost 0.3 s. An acknowledged PUT got 404, a deleted key 200, and
collection deleted the PUT's copies. Second, with one member behind, the leader and the writing gateway crashed, and the third member's
disk was rolled back. The two survivors answered without the writes, although every data node was running.

**Cause.** A write was acknowledged when only the metadata disks and its gateway knew of the commit. Data nodes learned of it with
their next heartbeat, and stored it up to a second later. Members that all returned at once also took each other's reports as proof,
and elected a leader before any witness could arrive.

**Fix.** The leader answers a client's commit only after two data nodes have synced its witness (`metanode/witness.go`). A data node
replaces a witness of another term only after the leader has found it in its log, so a forked leader cannot erase the evidence. A
restarted member that hears of no leader always waits 3 s for witnesses. In the first case the group now fences itself, and in the
second it refuses requests until the leader returns.

**Cost.** Every commit of a client waits for one more round trip and sync, and for the round before it if one is running. Three disks
sync one page for each round, which weighs most on a cluster of few hard disks. A restart of the whole group takes 3 s longer. Data
nodes have one more method, from format 4 on.

**Alternatives and wrong guesses.** A restarted member could wait for all others, but the store would then stop whenever one member
restarts while another is down. Inode numbers would reveal a copied directory, but not a volume's snapshot. A witness that is written
but not synced would not survive the power loss that makes a disk with a volatile cache roll back.

**Test.** `TestShortRollbackOfAllMembersIsNoticed`, `TestRolledBackFollowerDoesNotForkWhileDataNodesRun`,
`TestMembersWithoutLeaderWaitForWitnesses`.

## The witnesses start late

**How it showed.** If the data nodes started over 3 s after the rolled-back members, the group listed a deleted object until one of them returned.

**Cause.** The wait for witnesses was a timeout, after which silence counted as evidence.

**Fix.** A member answers in a term only after it has confirmed that term (`metanode/rollback_check.go`): a majority has run since an earlier confirmation, or
the silent data nodes are a failure that the store must tolerate, or an operator has run `member confirm`. A witness goes to more nodes than such a failure takes.

**Cost.** If a majority of the members restarts while at least N data nodes in several domains fail, the group refuses until they return or an operator confirms.
Each election takes one more round trip between the members. A stricter first version [stopped the store with two dead disks](restart-waits-for-two-dead-disks.md), and [failed deletes with one](hung-rack-fails-commits.md).

**Alternatives.** Counting nodes instead of domains is simpler, but one host with two disks that does not boot after a power loss would stop the store.
A failing `/readyz` would block every deployment that starts its data nodes after the members are ready.

**What remains.** If the witness of the lost entries reached fewer than N nodes or only one domain, and those nodes are down after the rollback, the group serves.
Every running process then has the state that it would have with intact disks and those nodes dead, so no rule can refuse the first case and serve the second.
Refusing all writes while only one domain is up would break P6.

**Failed attempt.** The other way out is to acknowledge nothing with fewer than N witnesses. That was built, and refused the deletes of both tests below. But with one of three data nodes
down, deletes got 503 although they were committed, and `TestDeleteWhileAReplicaIsDownHoldsThroughRestarts` failed. A single failed disk must cause no error, whereas this loss
takes a rollback of a metadata majority and the failure of every witness. The change would not cover one domain, or a witness that joined in the lost entries, either. It was dropped.

**Test.** `TestRolledBackGroupRefusesWhileAllWitnessesAreDown`, `TestOperatorConfirmsAGroupWhoseWitnessesStayDown`, `TestWitnessRoundWaitsForASecondRack`,
`TestRestartedGroupWaitsOnlyBeyondItsFaultTolerance`. `TestKnownBugRollbackIsUnnoticedIfOnlyUninformedNodesReturn` and
`TestKnownBugRollbackIsUnnoticedIfBothWitnessesStayDown` show what remains.
