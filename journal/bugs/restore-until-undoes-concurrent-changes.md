# `restore --until` undid what clients did while it ran

**Found by** an independent test of the operator's tools.

**How it showed.** The command deleted or reverted 40 of 40 PUTs that were acknowledged while it built the former index. Objects that a client made private during the run were public again.
A key that a client deleted could return. It exited with 0, and printed no `skip`. A repetition also took back the writes that the first run had skipped.

**Cause.** The command guessed from the versions which keys had changed. It read its starting point only after the build, and compared it when it listed a key, not when it committed.
A delete without versioning, or by version ID, leaves nothing to compare.

**Fix.** The run begins with a commit, `BeginRewind`. From then on the index records each selected key that another command changes, including a delete that finds nothing, and refuses the run's commits for those keys.
That covers writes, deletes, tags, ACLs, locks and the creation of a bucket that a client has deleted. Lifecycle rules are not recorded, because they may be the mistake.
The records belong to the target time, and stay for a day after the last run. An interrupted or failed run keeps recording until it is repeated.

| Option | Why not |
|---|---|
| The condition of `undo` on the newest version's log index | A deleted key has no version, and an old version's tags do not change that index |
| The hashes of recent changes, which invariant I6 uses | They are exact for only 15 to 30 minutes, and a run can take hours. They also include the run's own commits |
| Follow the log in the command | A change can commit between the check and the run's commit |

**Cost.** The command needs format 6. While a run is unfinished, each change of a selected key writes one more row, with a key of 17 bytes. An abandoned run does so for a day.
If the mistake continues during a run, the keys that it changes are skipped, and only a run to another time returns them.

**Tests.** `TestRestoreUntilKeepsWhatClientsDoWhileItBuildsTheFormerIndex`, `TestRewindCannotChangeAKeyThatAClientHasChanged`, `TestRewindCannotCreateABucketThatAClientHasDeleted`, `TestRepeatedRewindKeepsTheRecordsOfItsTarget`.
