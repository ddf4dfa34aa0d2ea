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

One window remains: the data nodes that hold the witness, the gateway and every intact member are all away for the 3 s after the
rolled-back members start. The group then answers without the writes until one returns, and fences itself then. It cannot wait for them
without a bound, because that state looks the same as intact disks with those nodes dead, in which the store must serve.

**Test.** `TestShortRollbackOfAllMembersIsNoticed`, `TestRolledBackFollowerDoesNotForkWhileDataNodesRun`,
`TestMembersWithoutLeaderWaitForWitnesses`.
`TestKnownBugRollbackIsUnnoticedWhileAllWitnessesAreDown` is expected to fail, and shows the remaining window.
