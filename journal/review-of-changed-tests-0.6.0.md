# Review of the changed tests of release 0.6.0

An independent review read every line of an existing test that changed after commit `375e519f`. No fault test got a wider limit, a longer timeout, a lighter workload or another seed.

## Strictness that was lost, and restored

| Test | Loss | Now |
|---|---|---|
| `TestRollingUpgradeKeepsEveryAnswerRight` | Only two of the four orders started from the previous release, and the data nodes were never last | All four, from both releases |
| `TestWriteArchive` | The archives of format 5 were rightly replaced by those of release 0.5.0, so no default test opened a stored stripe, lock or event queue | It also writes, opens and restores an archive with the features |
| The tests that a feature needs format 6 | They still showed the refusal in format 4, so a gate on format 5 would have passed | They use format 5 |
| `TestStatusNamesEachProcessThatBlocksTheUpgrade` | It accepted either release's name for both | Each release has its text |
| `TestNodesRefuseEachOthersLogDirectoriesAndSurviveTheLossOfAll` | The first start's log line satisfied the check of the directory in use | It reads the log from the restart on |

**Finding.** In format 5, `TestObjectLockNeedsVersioningAndFormat6` failed: the state machine applied the lock and the quota of `UpdateBucket` from format 5 on, and release 0.5.0 ignores both. That gate is now on format 6, and the test uses format 5.
The gateway and `bucket quota` refuse them before format 6, so no program sent such a command.

## Tests that required the bug

| Test | Change | Verdict |
|---|---|---|
| `TestForeignDirectoryIsRefused`, its test of real processes, and the fault `swapBacklog` | The node runs without the foreign directory instead of exiting | As strict: the refusal is still checked, and the swapped directories must still supply the uploads |
| `TestGatewayDecidesBetweenTwoMembers` | A gateway no longer decides a difference of hours | As strict: the small differences are unchanged, and a cold start with a large one must refuse the write |
| `TestOverloadedDiskDoesNotPassItsLoadOn` | The refusal needs five busy disks | As strict: with four, the read must succeed, so both sides of the limit are checked |
| `TestConfiguredIDRefusesAStaleSeedWhileTheOthersAreDown` | The group is refused without an ID too | Stricter |
| `TestCollectionIsTurnedOffWhileAllDataNodesAreDown` | The command must fail, and the change must still apply | Stricter |
| `TestRebalancingStartsNoCopyThatExceedsTheFreeSpace` | 9 vnodes instead of 10 | Stricter |
| `TestNginxCacheServesNothingAfterItsExpiry` | The cache fetches again instead of revalidating | Stricter: it also checks changed headers |

## Changed preconditions and inputs

| Test | Change | Verdict |
|---|---|---|
| `TestWitnessOfALostBranchFencesTheRestoredGroup`, `TestIndexIsNotExactAfterAConfirmation` | One silent node instead of three, because `--give-up-silent-nodes` now starts a lineage | As strict: `TestRestoreWithoutSilentNodesStartsALineage` has that flag and its report |
| `TestForcedFinishKeepsTheUploadsAfterTheRestore` | It waits for two log nodes before the fault | It sets up the state that it had assumed |
| `TestSelfCopyOfDeletedSourceFailsPrecondition` | Each PUT has another body | The race of the copy and the delete is unchanged. The refusal of a late, equal PUT belongs to the [attempt rule](attempt-rule.md) |
| `TestDeleteFreesAFullDestinationBehindWaitingUploads` | The deleted object differs from the uploads | Needed: equal content now counts as a rename, which has its own test |
| `TestCollectionIsTurnedOffWhileTheRestartedGroupWaits` | The members start 2 s late | Stricter: that is the timing at which it had failed |
| `TestSurplusOwnerStaysUntilTheOthersHaveConfirmed` | The owners also report a verification | As strict |
| The abandoned upload in `nginx_confirmation_test.go` | The client sends until nginx stops reading, instead of 250,000 bytes | As strict: it waits for the state that it had assumed, and the whole body must still cross the link |
| `TestPlanOfAKey` | The index reports a change during the run | The same plans are expected |
| `field_numbers.txt` | Three lines are gone | No release had those fields |

The other changes follow a signature, a name, a message or the number of the format, or add cases.

## CI

Each stage of real processes now runs alone, the race stage runs half as many clusters at once, and `TestAPI` runs eight subtests at once. That reduces the load from other tests, and changes no test's own load or timeout.
The race detector covers 18 more names of tests and two more packages, and the benchmark scripts have lost their second attempt. The stages `install` and `large-object` select every test that their variables enable.

## The changes after f96a9ec7

A second independent review read every changed line of an existing test after that commit. No fault test got a wider limit, a longer timeout, a lighter workload or another seed.

| Test | Change | Verdict |
|---|---|---|
| `TestPutIsNotBackdatedIfNoOrderExplainsIt` | The case "tags" required a needless refusal, and now reads the tags | Justified, but no test kept that refusal in format 5, where every member must still give it. **Restored** as `TestPutIsNotBackdatedAfterAnEditAndAWriteInFormat5` |
| `TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient` | A slow body after its client's later DELETE gets 503 | It required the bug. The matrices of late and prompt writes check that other slow bodies commit |
| `TestHistoryUnderFullLogDirectoryTails` | It forbids the gap that it had required, and restores the index | Stricter. That the same leader continues after a full log is left to `TestBurstOfCommitsWaitsForASegmentInOrder` |
| `TestFullDiskRefusesFramesUntilASegmentCoversTheOldest`, `TestPowerLossKeepsWhatWasAcknowledged` | No overwritten frame is excused | Stricter |
| `TestFileGrowsOnlyForUncoveredFramesAndUpToItsLimit` | 96 frames instead of 256 | As strict: the file still wraps and reaches its limit. The frames beyond the limit have their own test |
| `TestLargeBatchesWaitForASegment`, `TestIndexIsRestorableAfterEachRollback` | They were expected failures | Stricter |
| `TestFrameGoesToAQuorumAndSpareNodes` | Six calls for twelve nodes instead of four | As strict: the count is exact, and a new test shows the need for the calls |
| `TestRenewsItsUploadWhileASlowClientSendsABlob` | The renewal must happen during the read | Stricter |
| `TestStripes` | Up to 512 seeds instead of 16 must reach every path | The same 16 seeds run first, and a violation in any seed fails. **Weaker** in one respect: a path may become rarer unnoticed. Justified, since other sets of 16 seeds missed a path before the change |
| The simulation's log nodes and keeper | A file without room replaces the overwritten file as a required path. The keeper also stores a segment for a filling file, and does not wait for an entry that is lost | They follow the product. A dropped frame is a new violation, although only without log directories |
| Two planted bugs | They quote the new source. One ignores attempt numbers up to 99 instead of all | The same faults |
| `CorruptBytes`, `CorruptEveryCopy` | They corrupt every occurrence | Stricter |
| `TestCorruptReplicaIsNeverServed`, `TestRetirementWaitsForDropLostIfEveryCopyIsCorrupt` | Another order of the cases, and a wait for exactly three holders | The same assertions |
| The harness, and the race detector | Three cores for each cluster instead of two. `test/coding` runs with the race detector again | Less load from other tests, and no test's own load or timeout changes |

The other changes follow a signature, move steps into a function, or add cases.

### Scenarios that became Go tests

All of these scenarios were expected failures that ran only on request. Their replacements run in CI, but some are narrower.

| Scenarios | Replacement | What no test checks any more |
|---|---|---|
| The lost segment, the corrupt checkpoint, the new member, the bulk deletes, the small disks and the dry run | Real processes in `test/restore` | Nothing |
| The held attempt, the held body, the earlier date, the prompt upload and the overtaken upload | The index and the gateway's commit logic in virtual time, and two cases on real processes | How the real JavaScript and Go SDKs date their requests, which the matrices only model |
| The retransmitted write | A socket filter on real processes | A real outage of the link |
| The two floods of listings | Counts of the rows and bytes of a page, and the charge for `ListBuckets` | That the leader stays under a flood, and the charge for `ListMultipartUploads` |
| The downloads of a large object, and the lifecycle rules | The accounting of each budget | The memory of the process |
| The deletes below a large object | The work of one batch | Its duration |
| The starved leader | The detector on samples, and the measurement on a real process | The handover of a real leader |
| The two oversized tail files | The file, and the leader's admission | The size of a real log directory |

### New tests that depended on the machine's speed

The review found these by reading. No assertion changed.

| Test | Risk | Now |
|---|---|---|
| `TestDryRunBuildsOneIndexAlthoughItsFramesAreOverwrittenMeanwhile`, `TestAcceptedLossKeepsTheSegmentsBeforeALostOne` | They fill small tail files, and took the 503 of a full log for a failure. A segment that takes over 1.5 s causes that | They repeat a refused delete |
| `TestIndexIsRestorableAfterANewMemberHasLed` | `member transfer` repeats its call, and the member resigns only twice | Single calls, which end once the member has led |
| `TestUploadOfACheckpointContinuesThroughAnElection` | It waited for a log line, which is missing if the leader dies just after it has committed the checkpoint | It waits for a segment that names the checkpoint |
| `TestDelayIncludesAPauseOfTheProcess` | It counted the child's lines as pauses, so a starved parent exceeded the limit | It counts the pauses |

`TestIndexIsRestorableAfterANewMemberHasLed` still needs a transfer of leadership within 2 s, after which the product gives the entries up.

**One reversed expectation.** A case of `test/gateway/attempts_test.go` sends a small PUT whose body arrives after a DELETE that its client signed 2 s later. It expected 200, and now expects 503, because 200 revives the key.
An independent test of the clients called that less strict, since the case had also guarded slow uploads against [needless refusals](bugs/slow-upload-refused.md). A new case of 24 MiB guards those. The small case keeps its 503.
