# A restore without a write quorum served no read

**Found by** an independent test of the core.

**How it showed.** With two of four data nodes down, `restore` succeeded, and every read then got 503.

**Cause.** Two of four log nodes find the end of the log, but cannot store its last frame again, so reads must not depend on that frame. A restored member has no Raft entries, and took its whole index for a change to every key at the frame's last entry.
A member that had just installed a snapshot did the same.

**Fix.** While the leader cannot store frames, such a member reads the unstored frames from the log nodes, and records which keys they change. Only those keys stay blocked, as after any cold start.

**Cost.** One call to each log node a second, until the member has the frames. Nothing is stored.

**Rejected.** Keeping the keys in the member's record would store names that erasure must remove, and would not help after a snapshot.

**Tests.** `TestRestoredGroupBlocksOnlyTheKeysOfItsLastFrame` and `TestReadsContinueAfterARestoreWithoutAWriteQuorum`.
