# `member resolve` named the time of the restart as the index's state

**Found by.** The independent test of the operator's tools.

**How it showed.** The metadata disks returned to a snapshot, and the members started 6 s before the data nodes. After the fence,
`member resolve` printed a time 20 s after the lost changes, so the operator would not repeat a lost revocation. Salvage also left lost
uploads behind, as older than the index.

**Cause.** The restore point took the cluster's clock, which the rolled-back group had advanced before it was fenced.

**Fix.** After a resolution, the restore point has the time of the kept branch's last write or delete. The command also says that the
lost changes are older if clients wrote after the rollback.

**Cost.** One field in the index's header, from format 4 on. On an idle cluster the time is earlier than necessary.

**Alternatives and wrong guesses.** The time of the fork itself is not always known: a witness names one entry of the lost branch, and
terms are random, so the kept log cannot tell which of its terms the branches share.

**Test.** `TestResolutionEndsBranchAtItsLastWrite`. Its first version passed without the fix, because its clock command had no uptime and
was ignored.

**After later writes.** That time was still too late if the rolled-back group had taken writes. But a log can lose acknowledged entries only at a restart of
the group after which a data node is silent. The index now keeps the time before such a restart until every data node has reported, and the command prints it.
It is earlier than necessary if a node was already silent at an earlier restart. Salvage does not use it. The tests are
`TestResolutionNamesTheForkBeforeALaterWrite` and `TestRollbackOfAllMembersStopsClusterUntilResolved`.
