# After a restore from the survivor, the returning majority served deleted objects

**Found by** the independent test of the operator's tools. Release 0.3.0 has it too.

**How it showed.** Two of three members were frozen. The third was restored with two new members, an object was deleted, and the two resumed.
A restarted gateway returned the object for half a second, and without end while the third member was down. `member list` always used the old group.

**Cause.** The old members ignored a peer's report of another group. A client probed only the `--meta` entries that the answering group
did not list, and the old group still listed the survivor.

**Fix.** A member's report has its cluster and lineage. A member that finds a newer lineage of its cluster at a peer's address fences itself
durably. At first its peers [adopted the fence](restore-drill-fences-serving-group.md), and [a closed lineage counted](abandoned-restore-fences-former-directories.md); both were undone.
Only the reply to its own probe counts, so that a restored copy elsewhere cannot fence the original by calling it.
Before a client adopts its first state, it looks for a newer lineage among that state's members too, which covers old members that cannot
reach the survivor or run an older release. A fenced predecessor in `--meta` does not count as a second group.

**Cost.** One probe of each member at a client's first read. With one hung member, the median time of `member list` rose from 0.08 s to 0.16 s.
A member that is started on its directory from before a restore, beside the opened restored group, stays fenced.

**Alternatives.** A rule that needs a majority of the `--meta` entries [was undone earlier](gateway-keeps-wrong-cluster.md), and would choose the old group here.
Refusing any other group at a member's address would let one old disk or one reused address stop every start of a gateway.

**Still open.** While no restored member answers at an old member's address, the old majority serves a client that starts with it in `--meta`.
No rule closes that completely: with the restored group and the data nodes that know of it cut off, the old members receive the same messages as in a
partition without a restore, in which they must serve reads (P6). Asking the reachable data nodes for their lineage would narrow it. That was not built.

**Test.** `TestMajorityThatReturnsAfterARestoreFencesItself`, `TestGroupIsRefusedIfItsMemberHasANewerLineage` and
`TestKnownBugReplacedMajorityServesWhileTheRestoredMemberIsDown`.
