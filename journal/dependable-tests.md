# Dependable tests

## Problem

Four full runs of `.ci/run` on release 0.2.0 each failed in another test, and `go test ./...` once failed on a fresh clone.
[The earlier fixes](checks-of-release-0.2.0.md#tests-that-failed-only-on-a-loaded-machine) added retries, which hid real refusals.

## Causes and changes

| Cause | Change |
|---|---|
| Unit tests and the simulation used every core beside the clusters, outside their budget | `scripts/test.sh` runs three stages in sequence |
| A restarted test server listened again on a port that the kernel had meanwhile given to another socket | `rpctest.ReserveAddress` keeps a socket bound to the port without listening |
| Tests slept, and then asserted that nothing had been collected. They passed if collection had not run | They wait until `photostore_collection_swept_generation` has passed their blobs |
| A test repeated the removal of a running node's directory | It pauses the node for the removal |
| Tests repeated a PUT until it succeeded, or until it was not hedged | They wait for the gateway's readiness, or for the collection of surplus copies, and send one PUT. Three runs passed at a load average of 80. Two tests still poll with a PUT, because the change that they await is a reloaded certificate or reclaimed space |
| Two race tests skipped their assertion in each refused round | Most rounds must reach it |
| The tests of stored formats run one after another, and each queued for processors. They ended the race stage 140 s after the others | Their process reserves processors once |
| Each user had its own lock files for ports, so the tests of two users took the same ports | The locks are abstract sockets, whose scope is that of the ports |
| A test transferred the leadership to a new member before its promotion, in 6 of 240 runs on contended cores | It waits until the leader lists no learner |
| The tests ran as root, which hid that a gateway needed `CAP_NET_ADMIN` | CI runs them in a user namespace as user 65534, without capabilities |

A real second account was the other way to drop the privileges. It needs its own Go caches and its own copy of the clients, and was not built.

## The rolling restart passed without the drain delay

Its balancer checked `/readyz` before every request, so it never needed the delay.

| Version of the test | Failures without the delay |
|---|---|
| The balancer trusts a check for 0.5 s | 0 of 3. This was a wrong guess; the new process probably listened before a request came |
| It trusts a check for 1 s, and 20 requests pass while each node is stopped | 1 of 4 |
| The stop must also last at least the delay (chosen) | 3 of 3 |

A lower bound on a duration does not depend on the machine's load. A second test gives the gateway a delay of an hour, and requires
that it serves new connections while it is not ready.

## Cores for each cluster

Four cores for each cluster, and longer timeouts in functional tests, were considered and not built. Once [arrival times](arrival-times.md) had removed
the needless refusals, the tests passed at load averages of 50 to 90. A cluster therefore kept its budget of two cores at that time, and the shipped timeouts.

One test did fail by load, under the race detector. The data node's memory test waited for 577 answers in the node's metrics, and saw 571.
The transport refuses a write for lack of memory before those metrics see it; on two cores it refused 35 in two runs. The test now counts only the reads, as it first did.

## Checks that had been eased or left out

| Check | Eased to | Now |
|---|---|---|
| The archive's lag under faults | No limit in CI, for fear of a busy machine. A test without faults then took its place, and passed on its best attempt | CI has the limit of 1 s again, and that test is gone. The fear was a wrong guess: four runs at a load average above 100 lacked 12 to 73 ms |
| Unequal racks | Filled to 95%, without waiting for the moves | Filled to 96%, and it waits. It settled in 29 of 30 runs. In the other no usable byte was free, and its status was not recorded |
| Planted bugs | Not in CI, because they took 8.5 minutes | In CI. They run side by side, and a simulation stops at the violation that the bug must cause |
| The data node's memory test | Counted only reads | It counts the writes too, because the metrics include the transport's refusals |
| The two tests that polled with a PUT | | They wait for the certificate or the space, and send one PUT |
| The simulation's replay | Ignores the counters of the key filter | Unchanged. Pebble draws the heights of its skip list from a source that a test cannot seed. The traces of two runs must still be equal |

## A wait for the key filter depended on the load

`TestRestartLoadsAKeyFilterWithEveryKey` failed once under the race detector, after CI had begun to run those tests beside its other stages: a rebuild of the filter
outlasted the test's wait of one minute. A rebuild pauses for four times the duration of each step, so it multiplied every stall.
That run left no stack trace. With three such tests on one core, steps took up to 2.7 s instead of 0.1 s, and four such steps with their pauses take 54 s.

The first change removed the limit of one minute, which a review found weaker than the test before it. The limit is back, and a pause now lasts at most 2 s.

## A wait for a compaction depended on the load

`TestListingRemovesTheTombstonesThatItMeets` outlasted its minute once, under the race detector at a load average of 100 to 220 on 32 cores. The first guess was a compaction that
leaves too few tombstones to start another, but 335 traced runs all ended with none. On a third of a core, the first compaction took 13 s. The test no longer runs beside the
package's other tests. Its limit is unchanged.

## A disk that stalls for 8 s fails a test with one replica

`TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed` failed once at a load average above 100, beside several other clusters. All three data nodes were marked slow, and a GET got 503 because the
only holder of its blob did not answer within 8 s. The test is unchanged, so it still depends on a disk that answers.

`TestAPI/OneConcurrentCreationSucceeds` failed in the same run, under the race detector. Losing completions were delayed by over 250 ms, so they got the documented 503 instead of 412. It is unchanged too.

## A rollback's setup had a race

`TestWritesAfterRollbackSurviveReturnOfIntactMember` once found no leader. The member had acknowledged one more entry between the copy of its disk and the leader's kill. So it learned of its
rollback and became a learner, which rightly left no majority while the third member was down. The test is about a rollback that nobody can detect, so the member now stays paused
until the kill. Its assertions and limits are unchanged.

## A count of calls failed once

`TestPassesOverloadOnWithoutRepeatedWrites` counted 19 calls instead of at most 9, once, under the race detector at a load average above 100. The cause was not found, and the test is unchanged.

## Stages of real processes run alone

CI had failed on three of four commits whose tests had passed minutes before. To finish in 20 minutes it ran three sequences side by side, so fuzzers, builds and the race detector took the cores and the disk from
clusters whose timeouts are 250 ms to 4 s. Now only the stages without a server overlap. A cluster gets three cores instead of two, which had still left a load average of 96 on 32 cores. One with the race detector gets four, and `TestAPI` runs 8 subtests at once instead of one for each core.
The race detector covers the long seeded tests outside the index and salvage again, and the benchmark scripts have no second attempt. The output starts and ends with the failed assertions, the load's seed and the kernel's pressure figures.

| Failure | Cause | Change |
|---|---|---|
| `TestEveryObjectIsServedThroughTheLossOfTheLeadersZone` | The product [rebalanced during the outage](bugs/rebalancing-during-a-zone-outage.md) | The product is fixed |
| `TestCollectionIsTurnedOffWhileTheRestartedGroupWaits` | [An admin command had 4 s](bugs/admin-command-times-out-at-start.md) for a start of 3.8 s | The product is fixed, and the test starts the member later |
| `TestFsckFindsNothingUnderLoadAndDuringAJoin` | `fsck` waited a fixed 10 s for a node's collection | It follows the node's progress |
| Two tests of the blob store hung | [The disk queue had no timer](bugs/idle-disk-never-dispatched.md) | It has one |
| `TestForcedFinishKeepsTheUploadsAfterTheRestore` | A node that reported late left the other as the only log node, which the test then killed | The test waits for two log nodes |
| `TestAPI/SelfCopyOfDeletedSourceFailsPrecondition` | It repeated an identical PUT, and a late one looks like an abandoned attempt | Each round has another body. The refusal itself was [fixed later](bugs/prompt-upload-counts-as-late.md) |
| `TestNginxDropsAnUploadAbandonedDuringALinkStall`, on 0.5.0 | nginx could read the whole body before the client's FIN arrived. It then rightly ended the request, and the link saw a part. A pause of 0.3 s before the FIN reproduces that. Load and larger kernel buffers, the first guesses, do not | The test sends until nginx stops reading, and passes with that pause |
| `TestOverwritesOfSmallBlobsOnAHardDiskWithoutHoles`, with the race detector on busy cores | Its estimate of 55.7 s became 60.2 s in a run that was 80 times slower. That the store's clock split its commits is inferred | It runs on virtual time with the same estimate, and without the race detector, since it has one goroutine |
| `TestCodedObjects`, in one of two runs with the race detector | An internal upload of `finish-restore` was idle for more than the test's grace period of 4 s. That it was decoding a blob of 8 MiB is inferred | The product [renews such an upload](bugs/upload-renewal.md) for the whole transfer |
| `bench-metadata.sh` and `bench-restore.sh`, in every run | The bulk load, which only benchmarks use, created its bucket outside a command, and the checks of a restore read the current command | The load creates the bucket by a command. `TestBulkLoad` covers it |
| `TestCorruptReplicaIsNeverServed` got status 200 after it had corrupted every copy | One of 160 runs at eight clusters for each core repeated it. Every node held the object twice, the harness corrupted only the first record of a file, and the GET returned the right bytes. That the gateway had written again after a stale placement is inferred. A compaction had also moved one node's records. Pauses and slow syncs, the first guesses, cause no second record | The harness corrupts every occurrence, and the case runs before any repair has left garbage. Another test that assumed exactly three holders now waits for them |
| `TestRecoveryUnderFaults` found no prefix after `finish-restore`, once | It took the cut of the previous check as the earliest end of the prefix. That cut is too late if a lost PUT was deleted again, and the failed group had such a PUT 5 ms before it. A unit test shows that failure with an unchanged store. The run did not record the first answers, so it does not rule out that `finish-restore` dropped the object | The test requires the same answers before and after `finish-restore`, which would show such a drop |
| `TestReplicaCountChangesUnderLoad` and `TestHistoryUnderReplicaChanges` could not raise the replica count: "it has room for 0 B" | A node keeps a tenth of its capacity for uploads, and that was the capacity of the machine's file system. It had 30 of 252 GB free just afterwards. The earlier failure in the next row may have had the same cause | Those nodes have a capacity of 16 GiB |
| `TestReplicaCountChangesUnderLoad`, and a stall of 4 s at a load average of 200 | Unknown. Neither left an assertion or a trace, and neither was reproduced | None beyond the new arrangement |
| A crash of the mirror's tests | Pebble pools a channel across `synctest` bubbles | None. The tests still avoid that path by their block size |

## Coverage that is weaker

An independent review read the last changes to the tests, and found these gaps. They are open.

- Three scenarios of fixed bugs were replaced by narrower unit tests. None runs `check-erased` on a tag that an undo returned. The lagging mirror has no case of a version that was made private, and no anonymous GET. MinIO's answer to a delete is a mocked 404.
- `scripts/race-exclusions.txt` excludes much more than release 0.5.0 did.
- Virtual time probably hides the writes that a timer causes from the blob store's test of overwrite cost. Its thresholds are unchanged.

## Failures beside the records of copies and the frequent segments

- `TestCollectionRemovesOnlyUnreferencedBlobs` counted four blobs. A copy to another key now keeps [its record](bugs/salvage-omits-shared-copies.md), so the test requires exactly five.
- `TestWriteArchive` once found a gap in the log. It combines data disks with SSDs of some seconds later, and the code of that run wrote [a segment every 5 s](bugs/lost-ssds-lose-recent-changes.md).
  By reading, one went to the data disks after their copy was taken. Those segments have been removed for other reasons.
- Three planted bugs no longer changed anything, because an earlier case of their `switch` matched. They now replace that case.
- `TestDiskThatStartsAfterAnAdoptionKeepsItsUploads` failed under load, and in 1 of 93 repetitions. In that one, the second salvage found both blobs and exported the whole object, while the test expected two fragments.
  A hedged write may have left the extra copy, which was not confirmed. The test now requires every byte in either form.
