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
