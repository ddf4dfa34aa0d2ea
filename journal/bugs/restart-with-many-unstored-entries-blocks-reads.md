# A restart with many unstored entries blocked every read

**Found by** an independent test of the core.

**How it showed.** Two of four data nodes were down, and an operator repeated `background cap`. After a restart of the members, every GET got 503.

**Cause.** Each retry of the command added an entry that no frame stored. A member that starts or catches up decodes only its newest 256 entries, and takes the earlier ones for a change to every key.

**Fix.** While the leader cannot store frames, a member decodes the unstored entries that it had skipped, 2 MiB at each tick. This is the mechanism of [the restored member](restore-without-write-quorum-blocks-reads.md), with the member's own log as the source.

**Cost.** None while frames are stored.

**Rejected.** A larger number would only move the limit, and would slow every start.

**Test.** `TestRestartedGroupBlocksOnlyTheKeysOfItsUnstoredEntries`.
