# An independent review of the changed tests

A reviewer who wrote none of the changes read every test that was removed or changed since release 0.3.0, and the later edits to most of this release's new tests.
No limit, timing, workload or seed of `test/faults`, `test/history`, `test/simulation` or `.ci` was eased. Each of the 44 planted bugs still fails its check.

## Weakened, and restored

All four pass, so no change had hidden a bug.

| Test | What it had lost | Now |
|---|---|---|
| `TestRestoreOfStaleBackupAppliesEndOfLog` | Its entry had become a committed one, so it passed with a backup that ends at the commit index | `TestStaleBackupHoldsEntriesBeyondTheCommitIndex` fails with such a backup |
| `TestMutationAbandonedBehindProxyUndoesNoLaterOne` | It paused one data node instead of three | It pauses three, and resumes the two that the [delete needs](bugs/commit-acknowledged-without-witness.md). Without the delete the write gets 200, so the 503 is the conflict |
| `TestMemberThatExitsAtCorruptFileHealsAtNextStart` | Damage in the manifest's first record, and the wait until the member votes | Both are back |
| `TestDataNodeThatAcceptsNoConnectionCountsAsDown` | The state and the safety while the unreachable processes run | Both are back |

## As strict, or stricter

| Tests | Why they changed |
|---|---|
| `test/faults`, `test/restore` | A restore [resumes repair](bugs/restored-pause.md) by itself, so the fault schedule no longer helps it. `node retire --wait` [fails for an unsearched node](bugs/unsearched-node-safe-to-switch-off.md) |
| `test/simulation`, the index's reference model, the fixtures of the archive, the mirror and the erasure check | They follow new fields and calls of the product |
| `.ci/run`, the limits, link, congestion, certificate, disk and lineage tests | They check more, or retry less |
| The three removed tests, and two cases of `TestSpooledUploadThatFailsCommitsNothing` | They required a bug: a [truncated download](bugs/full-spool-truncates-downloads.md) or a failed upload, answers from disputed indexes, an unverified queue name. Their replacements require the opposite |
| Backdating | The PUT carries the index of its deadline, as a gateway's does. The seeds and the required share are unchanged, and the old tests pass on format 3 |
| `TestRefusedUploadDoesNotUndoADelete` and its fork variant | A failed condition no longer reaches a disk. The new refusal, of a key that may not overwrite, does leave its copies there |
| Slow clients | Only their source address changed, which the gateway's admission does not read |
| Part numbers, version 2 URLs, the request log, the pause detector, the migration, salvage's choice of a completion | They expect an intended change of behaviour |

## Later changes, read by a second reviewer

- The gate's overload test keeps its seeds, rates and limits, but runs one schedule for each seed instead of many, so it is narrower. The [bug](bugs/small-overload-ends-too-early.md) that other schedules hit is open, and has a known-bug test.
- The console test still clicks with the mouse and checks the same text. `TestKnownBugReencryptedUploadReturnsAgainFromALateDisk` repeats only its setup, until its precondition holds. Both are as strict.
- `test/faults` is as strict: `TamperWithSyncs` moved to the harness with the same strace arguments, delays and random draws.

## From d4b8ba7 to bdb21cc, read by a third reviewer

Five tests had lost a check. The product passes each restored one.

| Test | What it had lost | Now |
|---|---|---|
| `TestDeletedSpaceReturnsToTheFileSystem` | The limit of 1.5 times the data had become 1.25 times the padded size, which is 2.5 times a 4 KiB blob | The old limit applies to large blobs, and to a new case of 3,900 bytes. A 4 KiB blob cannot meet it, which is a [recorded cost](bugs/torn-sector.md) |
| `TestUnfinishedHeaderTimesOut` | A header that ends within a field's value, and so parses | Both inputs must get a close without a byte |
| `TestPausedGatewayRefusesOnlyAConflictingWriteInFormat1` | The harmless write in format 2 | It is back |
| `TestLocateNamesTheNodesThatHoldIntactCopies` | That an empty list of nodes is `[]` in JSON | It checks that with all data nodes down |
| `TestRollbackOfAllMembersStopsClusterUntilResolved` | Its new branch grows by checksum entries instead of 60 commands, and nothing showed that it outgrows the lost one | It appends at least as many entries as that has, and compares the log indexes |

| As strict, or stricter | Why they changed |
|---|---|
| `.ci/run`, `scripts/`, the planted bugs, the simulation's `-stop-at` | Every stage remains. The archive's lag has its limit under faults, which replaces `TestArchiveIsAtMostOneSecondBehind` |
| `test/faults` | It wipes each disk that it replaces, so `--wiped-replaced-disks` is true. The flag removes only the new holder |
| The counts of blobs and data keys, the padded offsets, `member confirm`, `holesKeepSpace`, the memory budget | They follow an intended change, or correct the test's arithmetic. Each exact comparison stays exact |
| The former known-bug tests | Each requires the right answer, or a refusal where that is the fix |

`TestReencryptionOfACollectedCopyKeepsTheOrderOfItsUpload` replaced a unit test. With an overlay in which `ReadEffectiveTime` returns the version's own time,
it read the wrong content in 10 of 10 runs. With the fix it passed 10 of 10.
Up to 0b9a8de, the new cluster tests and most new tests of sockets and disks ran three times or more at a load average of 75 to 95 on 32 cores, and none failed.
That omits those that need a proxy, MinIO, rclone or a released binary.

## f5e91d1, and bdb21cc to d3d70da, read by a fourth reviewer

No fault test changed. The unit tests that are new since d4b8ba7 ran 20 times on 2 cores and 8 times with the race detector, under load, and none failed.

| Test | Finding |
|---|---|
| `TestAlignedRecordThatSharesABlockIsNotIsolated` | Weakened, and restored. Any extent but the fully padded one passed, even one that covers the neighbor. It now forbids an overlap, and fails if `PadExtent` pads the wrong side |
| `TestErasureKeepsTheNeighborsOfAPackedRecordAtAnAlignedOffset` | As strict. Its precondition is an exact offset instead of a call of a removed function |
| `TestKnownBugFullDiskWithoutAReserveStoresNoWitness` | It now uses an empty store. Its former case of one blob must succeed, in `TestFirstProgressOfASmallStoreOnAFullDiskUsesTheReserve` |
| `TestRestoredDestinationIsComparedAgain` | Stricter. Its standby case required an overwrite that [lost data](bugs/mirror-restored-destination.md). Each case now requires a hold, and the source's content after the acceptance. It also passes without the second that was added to its sleep |
| `TestWipedDirectoryIsReportedWhileRunning` | As strict. It repeats only the removal of the directory |
| The index's reference model, `field_numbers.txt` | As strict. They follow new fields. The one field that left the list was never released |
| `TestChangeOfTagsFollowsALargeWriteInProgress` | Removed with its [fix](bugs/needless-refusals-across-elections.md). `TestKnownBugDelayedWriteSucceedsAfterAChangeOfTags` shows the refusal |
| The three tests of `X-Photostore-Forwarded-At` | Removed with that header. `TestNginxSendsEachWriteOnANewConnection` replaces the stall before the request. A stall within the body needed [a further fix](bugs/nginx-hides-close.md), which `TestNginxDropsAnUploadAbandonedDuringALinkStall` covers |

That last test missed its bug in 17 of 60 runs. Its body of 120,000 bytes fitted the 192 KiB of buffers towards the gateway, so nginx never stalled, and the result depended on when the FIN arrived.
Sending the FIN with the last bytes still missed it in 12 of 120. With 250,000 bytes, 53 KB stay unread in nginx's socket, so the stall is real.

## Limits that remain

- Since ade8f5b, `TestUndoKeepsADeleteThatWasRepeatedAfterARestore` needs a second undo, to a later time, to return a key that was deleted after `open`. The review found that weaker.
  The former assertion contradicted the known-bug test for the same state of the index, and the changelog lists the cost.
- The index's reference model also replaces attributes with the product's own function.
- The simulation's leader neither stores a commit's witness on data nodes nor compares signed dates. Other tests cover both, without its random schedules.
- The backdating tests of the index now run on format 4 only.
- The signing date test lost the case in which a fast clock steps back and the write succeeds. That write now gets 503, which is a recorded cost.
- `TestOutageReportOfHungMembersArrivesWithinItsLifetime` passes on its best attempt, so it bounds no worst case.
- The index's reference model builds the history of tags with the product's own function. `TestAttributeHistoryIsBoundedAndKeepsTheLongestState` checks that function.
- CI has HAProxy 2.6, so it does not reach the assertions of `TestKnownBugHAProxyReadsTheRestOfAnUploadWhoseGatewayDied` for HAProxy 3.0.
- 17a18a2 gave up part of the rollback check for availability, and its tests followed. A witness round waits for a second rack only until `witnessSpreadTimeout`,
  and a restarted group serves with two of three data nodes silent. `TestKnownBugRollbackIsUnnoticedIfBothWitnessesStayDown` shows the loss that this allows.

## Review of the tests that changed from 1ac15efa to 31661ea4

A developer who wrote none of the changes read each existing test that was changed or removed.

| Change | Verdict |
| --- | --- |
| Eight expected failures became ordinary tests: three of `check-erased`, two of `undo`, the late disk, the stopped mirror and the acknowledged PUT | As strict: the same steps and checks |
| `TestThirdRestoreReturnsAReencryptedUploadOnce` | As strict: the expected failure moved with its body |
| The mirror's expected failures for a step of both clocks, a full destination and a gap during a hold | Stricter: they add a reboot, restarts and the lag, and a control |
| `TestUploadThatOutlastsTheListenersIsConfirmed` | Stricter: it requires `errUnconfirmed`. No confirmation is sent, so its shorter timeout changes no result |
| `TestDrainingGatewayCountsAnUnconfirmedBodyAsDelay` was removed | Right: it required 200 for an unconfirmed upload, which was the bug. Three tests require a confirmation or a refusal |
| `TestAcceptanceCoversOnlyListedChanges` blocks uploads instead of answering 503 | As strict: it still asserts that the comparison runs at the acceptance. A 503 no longer prolongs that |
| The fakes of `undo` state `RestoreBackup` | Weaker: the bounds of a restore of unknown kind lost their test. `TestAssumptionOfNoLostChangesKeepsTheBoundsOfARestoreOfUnknownKind` covers them again |
| `TestUpgradeIsNotTakenForTheEndOfAnEarlierRestore` has a write after the restore | Narrower by design: without such a write `undo` now treats the time as lost, which `TestAssumptionOfNoLostChangesCoversOnlyTheUnrecordedPeriods` asserts |
| The mirror's mock stores send a request ID | Weaker: the mocks no longer covered a store without one. `TestDestinationWithoutRequestIDsGetsEveryChange` does, for uploads and deletes |
| The mirror's mock index applies `RepeatsErasure` | As strict: `TestOnlyANewPassRaisesAMirrorsErasure` checks the real index for the same rule |
| `TestKnownBugUndoAfterARestoreKeepsAnUploadThatWasInProgress` | Stricter: one more assertion |
| `HashObjectName`, `ApplyWriteTimes`, `pauseProxy`, `pauseAttemptTimeout`, `waitForFenceState` | As strict: they follow the product's code, or generalize a helper |
| The new test of an old backup's empty object retires the stopped node before `finish-restore` | An easier setup with the same assertions. Only its `salvage` case covers a node that is down and not retired |
| `TestUndoUsesTheWriteTimeOfAVersionWithARaisedDate` uses a date that is still in the future | Narrower by design: once that date has passed, a time between the two writes gives `unknown`, which `TestKeyIsUnknownBetweenInvertedWriteTimes` asserts |

### Two inconclusive histories

The checker of the independent test of the core had exhausted its 1,000,000 steps on two histories with 357 requests, 38 of them writes without a definite answer.
With 15,000,000 steps it found a legal order for both, with the rule on abandoned writes in force.

## Review of the tests that changed in 32ac21a5, and from 3a23501f to c8d78a8c

A developer who wrote none of the changes read and ran each existing test that was changed. None was removed or weakened.

| Change | Verdict |
| --- | --- |
| `TestWritesAfterRollbackSurviveReturnOfIntactMember` keeps the member paused from the copy of its disk until the leader's kill | As strict: the same workload, limits and assertions. It still requires that the intact member discards a branch, so it cannot pass without a fork. It passed 3 of 3 runs |
| `TestVotersThatForgotARemovalElectALeader` stalls the voters' disks before the entry that syncs the removal | Stricter: it also asserts that the voters forgot the removal. It passed 200 of 200 runs. With its planted bug it failed 20 of 20, at the election and not in its setup |
| `TestRestoreKeepsAVersionDespiteARepeatedUploadOrAPartOfFormat1` | Stricter: it also checks the content type |
| `TestRestoreReturnsAReencryptedUploadOfFormat1Once` | As strict: its steps moved unchanged into `restoreAndOpen` |
| `TestUnsealedUploadThatMayPrecedeADeleteIsSuperseded` has a bucket cache without a bucket | As strict: the same cases. The new check for a multipart upload finds none, so the former rules still decide each case |

The rollback test was wrong in [its failure](dependable-tests.md), and the system was right. The member's log showed `last_index=18` and `acknowledged_index=19` in the first leader's term.
It therefore had to become a learner (invariant I8), which left one voter of three running. The test expected service from that minority.
A temporary variant forced that state on real processes, with uploads between the copy and the kill. In its one run the member logged the same warning.
After the third member started, the cluster returned the 10 objects that the variant read, accepted a write and passed `member verify`.
