# Review of the changed recovery tests, and of the commit core

A fault test may only be replaced by one as strict. This is an independent comparison of the tests of the metadata group, the restores, the deletions, the disks,
the histories and the simulation with those of release 0.4.0. [Another review](fault-test-review.md) covers the gateway, the mirror and the upgrade.
Each changed test was read beside its predecessor. The deleted tests of salvage were judged by name, and a dozen whose subject still exists were read.
The new files of the simulation were read only where they restrict its faults.

## Changed tests

| Change | Verdict |
|---|---|
| `many-data-nodes-paused` and `many-data-nodes-down` leave one log node in each rack, not three nodes of one rack or any four | **Weaker, by the decision on P6.** `log-quorum-paused` keeps the old workload, and requires service after the repair delay |
| No test left three nodes in two racks | The design had planned to serve there. Nine log nodes [do not](recovery-log.md#what-cannot-be-fixed), and the changed faults avoided the case. `wide-log-quorum-paused` and `TestThreeNodesInTwoRacks...` now assert the documented behaviour |
| A restarted group serves reads with two of four data nodes, not with one of three. A restore's `collection on` is tested with other refusals while all data nodes are dead | By the decision on P6 |
| `test/disks` leaves the tail files out of the disk use | Right, since they do not shrink on a log node, but no test bounded them. `TestFileGrowsOnlyForUncoveredFramesAndUpToItsLimit` does |
| `TestErasureCheckWaitsForAnUnfinishedPut` waits for the internal upload | As strict. It waits for its own precondition, and no assertion changed |
| `TestErasureCheckNamesAReplacedDisk...` has a grace period of 2 s | As strict. The wiped disk had the only copy of a segment |
| The test of a rollback of all members lost its wait of three grace periods, and the check that nothing is collected | **Weaker, and restored.** It passes |
| `TestWritesAfterRollbackSurvive...` slept for one grace period instead of three | **Restored.** It now kills the data nodes that it paused, which only makes its setup certain |
| `undo` reports `lost` for `unknown`, and three cases of a removed version went | Stricter: the exit status is checked, and the property tests of package `undo` cover the cases |
| `TestRecoveryUnderFaults` no longer searches for revived objects | Stricter: the whole history must be a prefix after `finish-restore`, and after two more restores |
| `test/history` | It gained large objects and the check of a rewind. Its rule for I6 is unchanged |
| The simulation keeps its model through rollbacks, and checks held requests | Stricter. A seed that loses the group rolls back no data disk, and the other half of the seeds still do |
| The simulation runs `member confirm` before it requires convergence | By the decision on P6. It does so only if the log nodes that are gone for good leave no quorum |
| The simulation corrected every clock when the faults ended | **Weaker, and corrected.** One member's clock now stays wrong. A majority of wrong clocks refuses clients by design |
| The simulation's restore may end before its last frame is stored again | It follows the product, whose restored group then stores that frame. The restore must still keep every stored entry |
| Planted bugs follow the source | Each plants the same defect. `seal_only_next_nodes` depended on one seed in about 200, and now has a fixed schedule |

## Deleted tests

Most of the 90 deleted tests of salvage asserted what the copy back chose, and went with it. So did those of `member resolve` and of the members' clock offsets.
These had a subject that remains:

| Subject | Now |
|---|---|
| Every acknowledged upload survives a kill of `finish-restore`, the leader and a data node | Restored for the export, and passes. The manual had gone on claiming it |
| The last resort after a re-encryption or a copy onto itself, with empty and multipart objects | Restored, and passes. The versions are dropped, and their bytes exported |
| A second restore of one backup | Restored. The bytes are in `salvaged-salvaged-BUCKET`, which the manual now says |
| An object that is deleted after the restore is not salvaged | **No longer true,** as the manual says: the export cannot tell it from a dropped one. The test now requires that `check-erased` names the copies |
| An object that is written after the restore and dropped by force returns with its disk | **No longer true.** `object drop-lost --force` declares the disk lost, and `finish-restore --force` refuses to drop such an object |
| A delete that is repeated after `open` is neither undone nor reported as erased | Restored, and passes |
| A node ID that was assigned after a backup of format 3 | Restored on the archived cluster. **It failed:** see below |
| A disk that left the map before format 4 | A test of the state machine |
| A learner counts in no majority that confirms a term | Restored, and passes |
| A reused address counts once in a witness round | Restored. **It failed:** see below |
| An empty multipart object that release 0.3.0 re-encrypted after the backup | No test, since it needs that binary. In one run with it, `finish-restore` kept the object, but `restore --dry-run` wrongly listed it as without bytes |
| Tags that were added before format 4, and a restore that an old release began | No test. They need an old binary or a new archive |

## Faults that the review found

**A restored cluster of format 4 refused every change.** A disk stores a witness only once it has saved the new lineage. That was the last job of the reconciler,
after the confirmation of partitions. Release 0.4.0 needed no witness for that commit, and this one does, so every disk waited for itself until the format rose.
The lineage is now saved first. A data node that still runs 0.4.0 has the old order, so upgrade all nodes before the last resort.

**One process counted as two copies of a witness** in format 4, while a replaced node was still up in the map under its successor's address.

**A rollback to after a move off dead nodes went unnoticed.** The log leaves the dead set S1 for S2 without telling it. Later the metadata disks return to a time after
that move, and only S1 answers. Its newest frame names only S1, so the search ended there, although the index named S2. The manual admitted only a rollback to before the move.
A cold start now also awaits the set of its index while the end precedes that set. That is the set which it would await one frame later anyway.

**A seal could end before the frame that the search had just read,** if S1 answered it before any node of S2. The new epoch then outranked the later frames.
The seal now awaits the nodes of the end that was read. What remains is that S1 answers both rounds first, and the manual says so.

**The manual overstated two things.** Former members that are cut off for the repair delay with N data nodes do acknowledge, beside a group that was restored
with `--former-members-stopped`. And `background repair-delay` and `gc-grace` need a write quorum.

## The other ways past a write quorum

These were checked by reading only.

| Way | Why no acknowledged change is lost |
|---|---|
| A replaced tail file, or a node that has left the map | The frames to the former set only tell its remaining nodes of the change. Nothing is shown before a write quorum of the next set has it |
| A gap | The position still exposes a rollback, and a restore refuses unless it accepts the loss |
| `AcceptsPending` | Only `collection`, `background`, `open` and `object drop-lost` use it. Data nodes get settings only once they are stored |
| `IsInternal` | Only the leader's own client uses it. The segmenter waits for the stored index before each release, and the views of data nodes wait for all of theirs |
| `member confirm` | It records a possible loss unless the term was confirmed. Until the next set was chosen, commits had only witnesses. That was a loss, and is [fixed](log-nodes.md#changing-the-set) |

## The live segments in the tests of collection

`TestWritesThroughCrashesLeaveNoGarbage` failed when a killed log node was declared down, because the leader then stores a segment. With two such nodes and 10,239 PUTs,
the disks held 5,853,184 bytes after collection, of which 5,449,296 were live segments. `waitForDiskUse` now subtracts those, after a clean `fsck`.
An independent check found that slightly weaker: it would not notice an indexed segment that is never released, or a very young orphaned one.
`meta/index/recovery_chain_test.go` and the simulation test the release.

## The check of former members before a restore

These verdicts come from a reading by a model that had not written the code, and from the two tests named below.

`FindWorkingGroup` follows Raft's votes correctly. It errs towards "working" for a leader without a majority, and for a voter that knows a later commit than the candidate has.
It errs the other way only for some seconds after a start, if the voter with the longest log has not yet applied its own promotion. Such a group must start cold, so it meets the seal before it answers.

`CheckFormerReports` was right for the list of voters that it got, but its caller passed the wrong list. In both cases a restore could go ahead without
`--former-members-stopped` beside a majority that still answered reads.

- The frame's members include learners. Two silent voters of three were "no majority" of four members (`TestLearnerDoesNotHideASilentMajorityFromARestore`).
- A voter that had joined after the last frame was neither probed nor counted as silent. Before commit a8301f78, the two other voters alone caused a refusal. That commit made a test of the
  omission (`TestVoterThatHasJoinedAfterTheLastFrameCountsForARestore` now has the right answers).

The frame now names its learners, and `CheckFormerGroup` checks each list of voters that the group may have. The rules of commits 0b16e157 and a8301f78 for fresh heartbeats were safe, and are deleted.
Their two tests asserted that no set is chosen. `TestUnstoredSetWithoutAQuorumIsReplaced` and `TestSetThatIsLostBeforeItsFirstFrameIsReplaced` assert instead that the log continues after such a choice.

## `stopAtEqualPositions`

It is as strict as the plain stop that it replaced. It repeats only the preparation, before the unlogged batch is written, and no assertion or limit changed. Two members at
different positions are a legal state, in which the same batch gives two different indexes, and so not the majority of two that the test needs.
A member that fails to stop or to return still fails the test.

## The tests that changed after commit a8301f78

A model that had written none of these changes read the difference of every existing test file. It did not read the new files for this purpose.

| Change | Verdict |
|---|---|
| `TestSeeds` no longer requires the path "write completed below the floor" | As strict. That assertion only checked the coverage of the seeds. The schedule `write-below-floor` requires the path in every run under the same oracle, which still judges any seed that reaches it |
| `reserveTailLoss` also spares the sets before the current one | Fewer faults, but only of a kind that the function already excluded for the current sets: the loss of the group together with every copy of a frame. The restore then reports a gap, which `TestGapIsRefusedUnlessTheLossIsAccepted` requires. Seeds that keep the group are unchanged |
| `TestRandomRollbacks` gave every leader `TrustProven` | **Weaker, and narrowed.** The line hid whether a branch of mere elections is discarded without a proof. The leader now gets it only if a member holds proposals on another branch. Of 400 seeds, all but 343 pass |
| Seed 343 of that test | **A fault of the product,** of liveness only. `isSupersededBy` compares the membership indexes of two branches, which have no order. `TestKnownBugMemberWithALaterMemberListStaysOnALostBranch` has a fixed schedule for it. Dropping the comparison would widen a rule that deletes a member's state, and needs its own argument for a proven leader that is stale |
| The test of an overloaded link asked 0.6 of their share for uploads instead of 0.8, and had lost every upper bound | **Weaker.** The old bounds are back at 0.9 and 1.2 times the capacity, where 450 runs gave uploads at least 0.85. At 2.5 and 5 times, 25 runs gave 0.76 to 0.83 and 0.72 to 0.77, so the old bounds are now an expected failure |
| The refusal of cached photos behind uploads has no test | It went with its mechanism. `TestStallOfBusyWritesDelaysNoRead` requires the opposite |
| The pace of refusals applies to those before 1.5 s instead of 8 s | It exempts more refusals, and has to: the old gate paced by waiting up to 8 s, which was the known bug. The pace protects the goodput, whose bound of 0.9 is unchanged, also in the model that charges for refusals. The longest wait for a refusal there fell from 4 s to 1.51 s |
| `TestKnownBugSaturatedGateRefusesAnOverloadLate` became a regular test | Stricter, with the 90th percentile instead of the median, and late refusals are fixed. The open issue is about late admissions, and had no test. `TestKnownBugSaturatedGateServesSomeRequestsLate` shows 1.5 s |
| Each node of three tests in `test/salvage` has its own secret file | As strict. Running nodes now reload a shared file, which would have given the new secret to the node that must miss it. No assertion changed |
| The known bug of overwrites without holes became a test of 20 a second instead of 80 | **Not a fix.** The rate is now a documented limit, and the test asserts that limit |
| The known bug of a capped disk became a regular test | Its limit fell from 100 to 10 ms, and it requires progress of the repair. It omits the first second, in which the cap is not known yet |
| The test of the loss of all log directories waits for empty upload logs | Right. It would otherwise destroy all N copies of an upload |
| The slow clients of `test/gateway` move some bytes every 10 s | As strict. They still hold their transfers open, and silent clients are disconnected by design |
| The copies of `TestCopiesFinishWhileTheirSourcesHoldAllMemory` fill the memory of uploads | As strict. That is all that copies can take |
| The oracle of the simulation takes N from the map | Equal in every scenario without a change of the count |
| The random schedules of `meta/commit` and `TestLogProtocol` replace unstored sets, and begin without log nodes | Stricter. They have more faults and more seeds |
| `WaitUntilArchived` accepts a group that continues the chain, and `startForkedCluster` waits for the log nodes | As strict. Each waits for its precondition |
| The other known bugs of the restore, the mirror, salvage and the start of a member became regular tests | Each asserts what its expected failure had checked, or more |

### The follower that stopped once

`TestRecoveryUnderFaults` once timed out because the archive had not advanced since the first pause of `backup --follow`. The first guesses were a call without a timeout,
and a loop in the filling of a gap. But 20 followers advanced after each of 755 double pauses.

The process had been killed. The test ran in the background of a shell, which exited during the pause. That orphans the process group, and the stopped follower died of SIGHUP.
Ending the shell at that moment gave the same failure. The nodes were immune, since each has its own session. The follower and the mirror now have one too,
and a failure of the test prints how they ended.

## Changes that came with erasure coding

| Change | Verdict |
|---|---|
| `drawDeadNodes` waits until the log nodes span all zones before a zone dies | **Weaker, by the documented limit:** a zone that was away counts as lost until a few seconds after its return. The wait has a timeout, so a log that never spreads again fails. The advice in the avoided state has a unit test |
| `replaceMember` repeats a removal that is refused for a stalled disk | As strict. Any other refusal fails at once, and a lasting one at the timeout |
| `emptyBucket` retries DeleteObjects | As strict for its subject, the garbage on the disks. That clean-up no longer notices a 503 |
| `checkErasure` lets the holder `copy` stand for all data disks | Right, since the command then asks no node. It searches the disks less often during faults, and still does at the end |
| The abandoned copy behind a proxy | Stricter: a shared copy and one that writes bytes each have a case |
| `TestDeleteFreesAFullDestination...` queues its uploads at once | As strict. They are all read before the delete, and no assertion changed |
| The inspector and the simulation know stripes | As strict: each exemption needs a fragment or a coded blob, and those get checks of their own. The inspector does not check the zones of fragments, which the wipes of a zone and a host do |
| The simulation lost the paths of the key filter | The filter is gone. `TestSeedGivesSameTrace` lost an exemption, and is stricter |
| The known-bug tests for four copies in three zones, and for a member on a lost branch | The second is now a regular test with the same schedule. The first became a test of the planner with twelve layouts, so no running cluster checks it except through the inspector |
| `scripts/race-exclusions.txt` | **Weaker for data races only.** Every test still runs without the detector. `TestMassDeletionIsCompactedWithoutAListing` runs the search for gaps beside transactions, and passed once with the detector |
| The fault tests run in parallel | As strict. No limit, seed or workload changed |
| The earlier additions of `Backlog`, `Confirmation` and `ZoneFaults` | They change no existing check |

Three fixes were read with their tests. The advice after a rollback changes only the text of a refusal, and fences as before. A member leaves its branch only for a leader with a proof, or as before.
The planner gives each of the widest domains an owner, and raises the count that `SAFE` requires to match. No fault was found.

## Commits 7ee1ea7d to 940b3608, and those after b83c512c

A model that had written none of these changes read the difference of each changed or deleted test.

| Change | Verdict |
|---|---|
| `TestHistoryUnderLogDirectoryBacklog` has log directories of 160 MiB instead of 16, after it had failed | **Weaker, by the documented limit:** a full tail file overwrites frames. `TestStatusUnderOverwrittenLogDirectoryTails` took over the small size, but checked only the status. It now checks its history and the disks too, and passes |
| `freezeLogDirectory` was split, two long lines were wrapped, and CI names its five fault scenarios | As strict. They are the five that it ran before |
| The mirror's unit tests write tables of one block | Weaker only for Pebble's own reading of several blocks. `test/mirror` has the default size |
| The background load had 16 requests in flight instead of 256, and no queue timeout | **Weaker, and narrowed.** A gateway that refused its backlog after an election would have passed. The cause was the race detector, and the other builds have the former bounds again |
| Under the race detector, that load still has those bounds, and at most 100 requests a second | **Weaker for data races only.** Every test also runs without the detector |
| Commands skip the race detector's pause at their exit, and `go test` in CI skips its vet | Nearly as strict: a race in a command's last second could go unreported. The stage `vet` has all of those checks |
| Three pauses of 2 s in `test/restore` became waits for the data nodes' records | As strict. Each waits for its precondition, with a timeout, and no assertion changed |
| `TestKnownBugFailedSSDsOfASmallClusterStopTheRecoveryLog` is gone | Stricter: tests on real processes require service and a restore after all SSDs have failed |
| `TestSeeds` no longer requires four paths | As strict. Three schedules reach them in every run, under the same oracle |
| The simulation skips `failNextSync` in runs that have SSDs and lose the group | No existing scenario has SSDs, so none is weaker. In the new one it excludes more than N-1 failures |
| The simulation's oracle ignores a tail file without an ID, and counts its node as lost for `member confirm` | As strict. Without SSDs, a file that does not open still fails the run. The oracle also gained a check of each file's newest frame |
| The simulation's gateway uses the product's `CachedMap`, and its members apply each run in two halves | Stricter, since it runs more of the product |
| `indextest.Audit` allows a blob above the floor in the deletion log if it is below `LostBelow` | As strict, since that field is zero until `drop-lost` purges a blob. A test requires that such a blob is refused |
| The index's replay test has variants with a pipeline | Stricter. The former variants remain |
| Three known bugs of overload became regular tests | As strict or stricter. The link's shares have the narrow bounds at every load again |
| The tests of write slots expect a slot where they expected none | They follow the new behaviour, and still require that a slow or stalled owner is avoided |
| `TestLocationBehindTLSProxy` sends from a listed proxy | Stricter. It also requires that another peer is ignored |
| The fakes of `gateway/objects` and `fsck` accept a blob without a CRC, and give the first live shard | As strict. They follow the real client and index, and a CRC that is given is still compared |
| The tests of the tail file, checkpoints, usage counters and stored formats call renamed functions | As strict. No assertion changed |
| The longest cluster tests get a slot first, and a cluster on a tmpfs gets no memory limit | The first changes only their order. The second is weaker only where `TMPDIR` is a tmpfs |
| The tests of pacing and of the disk's scheduler follow a changed constant and a changed signature | As strict |
| The test of a hung tail file blocks only its flushes | Stricter: an idle file must now notice the hang by itself |
| The known bug of too few log nodes became a regular test, and the random choices of log nodes have one more level of fitness | As strict. It has the same schedule |

## Commits 00b02533 to 2b6abc6d

A model that had written none of these changes read the difference of each changed test, and three earlier changes of the simulation again. It ran none of these tests.

| Change | Verdict |
|---|---|
| `TestGatewayPausedPastTheGracePeriod...` waits for a second blob on a node, instead of 10,000 received bytes | As strict, and its setup is now certain. The bytes included the recovery log, so the gateway could be paused before it had stored a copy. The gauge counts only blobs of objects, and no assertion changed |
| `viewRecord` has a named field instead of an embedded `Record`, so that `TestCBORFieldNumbersNeverChange` ignores it | As strict. Neither the test nor its list changed. That struct is a cache and is never encoded, and the numbers of `Record` are still checked |
| The test of pacing expects a commit interval of 10 ms instead of 20 | As strict. The limit doubled on purpose, and the comparison is still exact |
| The codec's `binaryText` gained `AppendBinary`, and the helper of the saturated gate takes a service time | As strict. The existing tests have the same values and assertions |
| `test/metabench` lost `--late-percent` | No test used it |
| `scripts/run-faults.sh` succeeds if no test prints totals | **Slightly weaker.** A failed test still fails the script, as it must. But a `FAULT_TESTS` that matches no test at all used to fail for its missing totals, and then passed. The script has since been changed to fail for such a name |
| `TestSeeds` exempts four more paths, for three schedules | Justified. `rollback-without-witness` and `abandoned-seal` fail unless they reach their three paths, and `canceled-retirement` must commit its cancellation. The random seeds still have those faults, but nothing notices if they cease to reach the paths |
| The simulation's gateway uses `CachedMap` | Stricter. The product's code replaces a copy of it, a failed update still fails the run, and the gateway keeps an old map at the same rate |
| The simulation's members start both halves of their waiting applies before they finish the first | Stricter, since it adds the overlap of the pipeline. Starts and finishes share one step of the simulation, so no other event falls between them |
