# Checking release 0.3.0

The problem: the data node's commits, deletions and erasures were rewritten to save flushes, and a restore got new steps. This check
looked for lost data in both. [guarantees.md](../docs/guarantees.md) has the promises.

## Power loss

Four virtual machines of 2 cores ran 3 metadata nodes and 8 data nodes on ext4, with a repair delay of 8 s and a grace period of 15 s.
Each data node had a flash cache, and half of the caches kept their unsynced writes. A fifth machine ran 2 gateways without a cache,
the history recorder, and `bench` with objects of 4 KiB to 12 MiB. The three runs used the same disks, one after the other.

| Commit | Load | Power losses of all hosts | Of one host | Checked operations | `bench` succeeded | Failed | Keys read back | Copies in `fsck --deep` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 685549e | 230 s | 6 | 3 | 92,674 | 13,694 | 197 | 4,416 | 39,513 |
| b9c828a, with gateways of 685549e | 200 s | 7 | 1 | 90,640 | 4,967 | 123 | 1,740 | 100,191 |
| 79adc23 | 170 s | 4 | 4 | 93,135 | 6,221 | 486 | 933 | 132,042 |

No answer was wrong, every key read back, `fsck --deep` found no fault, and the members' indexes were equal. Each run cut the power
once within 7 s of a restart. The first also cut it while the disks were limited to 200 IOPS. The second retired a node, and a second
generator deleted about 10,000 small objects so that segments were compacted. The retired node kept no segment, key or byte of flash.

Only the third run checks P6: `bench` had no failure while one host was down, and all others fell within about 6 s of a loss of all hosts.

As a control, a build without the commit's fsync left 1,058 dangling objects after one power loss, and the read-back failed. These machines
keep direct writes and tear no block, so they do not test the flush after a large write.

## Simulation

| Commit | Seeds | Seeds of each disaster and schedule | Faults | Checked operations | Failed seeds |
|---|--:|--:|--:|--:|--:|
| 685549e | 82,000 above 7000000 | 1,212 | 1,991,574 | 13,829,083 | 3 |
| 8d5889c, with the fixes | 106,800 above 8000000 | 1,572 | 2,589,045 | 18,027,114 | 0 |
| bd8cdf4 | 11,200 above 9000000 | 144 | Not summed | Not summed | 1 |

Each of 24 processes began 20,000 seeds after the previous one. No failed seed lost data or gave a wrong answer.

| Seed | Fault | Fix |
|---|---|---|
| 7081453 | The scrub counted records that were deleted during its pass, but earned credit only for live bytes. A corrupt copy stayed undetected for 30 intervals | 6dcb991 counts only live records |
| 7062126, 7181204 | A crash left an orphan below the swept floor. The leader confirmed its empty partition, so no backfill compared it, and it stayed until the periodic audit | 8d5889c compares such a partition once. An audit after every start was rejected on paper, because unread deletions would make it list every partition |
| 9280387 | A node returned just after the cluster had settled, and a move made the index refuse the placement of the simulation's last PUT | The refusal is right (I1), and the check of convergence was too weak: it passed while a running node was still shown as down. It now requires that node to be up. The PUT keeps its single attempt, and the seed passes |

## Review

Reading the blob store, the reconciler and the key store found no loss. Reading the restore found one. A repeated `copy-back` took every
upload below the last linked one for copied, and deleted it from the salvage bucket. An upload that the interrupted run had skipped was then
in no bucket. bf21454 fixes that, and `TestInterruptedCopyBackKeepsTheUploadThatItSkipped` fails without it.

| Test that had become weaker | Outcome |
|---|---|
| `TestDeadNodeIsReplacedAfterTheDelay` | 79adc23 restores it. Before 3c19100, a node above its share got no part of a repair. With a repair delay of 9 s that rule fails 11 of 12 runs, and the present one none of 24 |
| `TestOverloadKeepsGoodputAndLatencyAndEndsWithItsCause` | It hid p99 waits of 1.1 to 1.7 s at 1.1 times the capacity. 6abe49a fixes the gate and restores the bound |
| `TestFloodingKeyAndForgedKeyLeaveAnotherKeyItsShare` | With f0e223e, the other key reads during the refusals again |
| `TestSaturatedProcessRefusesASmallExcessQuickly` | It was deleted with the paced refusals. A gateway without spare CPU time now refuses only after 8 s |
| `TestSeedsThatOnceFailed` | It passes without the fix for seed 5013773, probably because the simulated disk draws random numbers. Three directed tests replace it, and `test/plantedbugs` shows that each fails without its fix |

One risk was found by reading and not reproduced. If one blob of a large object is only on disks that the backup does not know and that are
not running, `finish-restore` drops the version, and collection deletes its other blobs. The manual requires those nodes to run.

## Second check

After the first check, the release gained [backdated writes](backdated-writes.md), reads from table files, snapshots from a follower, commits with several
writes for each fsync, and the erasure of a [retired disk](retired-disks.md) without the floor. A model that had written none of that code read the changes since 4b5abb5.
It did not read the benchmarks and the console, nor most changes to admission control and to the choice of replicas.

### Faults

Each test fails without its fix.

| Fault | Fix | Test |
|---|---|---|
| After a restore, copy-back replaced an acknowledged photo by an earlier PUT that the store had delayed, and then refused or backdated | 67fc003 | `TestDelayedUploadIsCopiedBackBeforeTheOneThatOvertookIt` |
| If versioning was enabled during an abandoned large PUT, it became a noncurrent version although a later DELETE had removed the key (I6) | 0d2cd6d | `TestVersionIsNotBackdatedAboveADeleteThatPrecededVersioning` |
| `node retire --wait` did not return while a member of release 0.1.0 answered the retired node | 97e750a | `TestRetiredDiskIsErasedBesideAMemberOfTheFirstRelease` |

### Verdicts

| Change | Verdict and evidence |
|---|---|
| Backdating is linearizable | A new test compares it with an ordinary PUT in a serial replay, among conditions, tags, listings, deletes of versions and changes of versioning. All 6,727 backdated writes of 40,000 seeds had such an order. An undo never selects a backdated version by its time, which is that of its successor, and the mirror sends only current versions |
| A retired disk needs no floor (I5) | The amendment stays. The node has left every partition before the view, so I1 rejects an upload in flight, also after a cancellation. A restore stops all erasure until salvage has searched the disk. No test had a cancellation or a pending salvage. Three now do, each fails when its guard is removed, and the simulation cancels finished retirements |
| The flash cache changes no answer | By reading: each block's checksum is seeded with the ID, size and CRC from the disk's catalog, and a read consults that catalog first |
| It hides no lost copy | By reading: only the two methods that read a blob for a client or for salvage use it. Repair, the scrub, confirmations and `fsck` use others |
| Deleted bytes leave it | An entry is marked as erased only after the fsync of its hole. In the run below, the retired node's cache held only zeros. A rollback of only a region's data file brought erased bytes back until the region's eviction. c9f547a fixes that |
| Table reads, shared batches, snapshots from a follower and backpressure | Reading found no fault. A quorum read gets a cached batch's effects only if the entry's bytes are equal, and they are computed before the batch is applied |
| A queued request uses its connection's previous access key (09c5d98) | That key selects only the queue. The signature is still verified before the request is served |
| Mixed releases | Clusters with members, data nodes and a gateway of 0.1.0 or 0.2.0 beside 0.3.0 ran 40 s of load each. Three members were wiped in turn under old and new leaders, and two nodes retired. No request failed, every key read back, and the indexes were equal |

| Changed test | Verdict |
|---|---|
| 3c1a6fa, 3d62af5 | They are stricter: directed scenarios replace pinned seeds, and a refused PUT is no longer repeated |
| 69465ac | It exempts only the key filter's path counters from the replay. The trace is still compared |
| 5014992 | The corrupt member is still the snapshot's source, now as a follower |
| 2c3adad | It is weaker by default: the archive's lag is limited only on request. The runs below set the limit of 1 s |
| 9bc1aa5 | `TestBurstThatSaturatesTheProcessCausesNoRefusal` now caps its burst, because a larger one gets paced refusals by design. The relation for the drain timeout is weaker: a write that meets every timeout in turn takes 32 s, and a stopping gateway waits for 30 s. It would then get no answer |
| bc4e43b | The history check only excludes more orders, so it accepts no new history |
| 371d49b | A node that is no holder may delete an indexed blob without the floor. That is safe by I1 to I3, and its test and oracle are as strict as before |

### Power loss

The method was the one above, at 2e09d73, with a load machine of 4 cores. Half of the PUTs of `bench` had at least 256 KiB, so they used the new commit path.
In 240 s all hosts lost power seven times, including during a repair and a retirement, and one host lost it twice.

| Checked operations | `bench` succeeded | Failed | Keys read back | Copies in `fsck --deep` |
|--:|--:|--:|--:|--:|
| 152,604 | 14,012 | 394 | 5,657 | 55,950 |

No answer was wrong, `fsck --deep` found no fault, and the members' indexes were equal. Every failure fell within about 9 s of a loss of all hosts.
The retired disk kept no segment and no key.

### Simulation and fault schedules

Machines of 8 cores ran two fault tests at a time. Each seed ran the three tests of `scripts/run-faults.sh`, and seeds 114 to 116, 124 and 125 had five metadata nodes.

| Commit | Simulation seeds | Failed | Fault seeds | Faults | Checked operations | Wrong answers | Failed tests |
|---|--:|--:|---|--:|--:|--:|--:|
| 67fc003 | 10,000 above 12000000 | 0 | 101 to 108 | 831 | 4,327,335 | 0 | 0 of 24 |
| 9079303 | 16,000 above 13000000 | 0 | 111 to 118 | 833 | 3,706,491 | 0 | 3 of 24 |
| 27e1cc7 | 20,000 above 14000000 | 0 | 121 to 125 | 533 | 2,151,801 | 0 | 1 of 15 |
| 7763b9e, with the fixes | 8,000 above 15000000 | 0 | 114 and 118 | Not summed | Not summed | 0 | 0 of 6 |

| Seed and test | Fault | Fix |
|---|---|---|
| 118, recovery | `check-erased` cleared an isolated member while a replaced table still held the key. Its newest view pinned the table, and it applied no further entry | 3aaf2e8 renews the view, and waits until those tables are gone |
| 118, history | The leader's fsyncs took 1.28 s, which is below the stall limit. It led for 65 s, and one PUT got 503 after 4 s | 7763b9e transfers leadership after two slow writes in a row. A lower limit for one write was rejected on paper, because every short stall would then move the leadership |
| 114, recovery | A member whose fsync failed stopped, as it must, but Pebble's panic lost the error's text | bd09fe8 logs the error first. A failure while Pebble closes the previous log has no such hook |
| 125, recovery | The restore's time fell into an episode that had paused repair. The restored cluster kept that setting, so 17 blobs that had probably moved since stayed unreadable | `test/restore` requires that a restore keeps the pause, and the status names it. The fault test now resumes repair after a restore. The seed then passed once on 5f1443e, where `finish-restore` also names the pause |

The first three have unit tests that cover their fixes. A seed does not fix the timing, so its passing again proves less than those do.

## Check of the blob store

A model that had written none of it read the blob store's changes since 4b5abb5. Each test fails without its fix.

| Fault | Test |
|---|---|
| `Sync` skipped the deletions that the previous process had appended without an fsync, so a power loss revived their blobs | `TestSyncCoversTheUnsyncedDeletionsOfThePreviousProcess` |
| Since compaction no longer waits for the erasure, it could deallocate such records on a full disk. A power loss then left entries for holes | `TestCompactionDeallocatesNoRecordBeforeItsRecoveredDeletionIsDurable` |
| A merged erasure counted earlier holes as freed again, so the store reported too little used space until the segment was removed | `TestMergedErasureDoesNotCountEarlierHolesAsFreedAgain` |

The crash test copied each segment in one step, and so never reached `mergeCopiedErasures`. It now interleaves erasure with short steps of compaction.
A merged extent that is 100 bytes too long fails 57 of its 80 seeds, and a missing fsync of the directory fails 39. Without these mutations it passed 1,800 further seeds.
Its file system has neither holes nor direct I/O, so it does not cover commits of several writes.

## Summary, and the runs that followed

Checked operations are those with a definite answer. In the runs of this table, no answer was wrong, and no object was lost. These runs used virtual machines, and builds that precede the last changes of release 0.3.0.

| Run | Faults | Checked operations |
|---|--:|--:|
| `test/simulation`, 106,800 seeds | 2,589,045 | 18,027,114 |
| Power losses under load, 17 of them on all hosts at once, followed by `fsck --deep` | 25 | 276,449 |

A second check of that release ran 54,000 seeds, of which none failed, and 63 fault tests with 10,185,627 checked operations. Four of those tests failed.
In one of them, `check-erased` cleared a member that still held the key. Independent tests of the release then found lost data and wrong answers that none
of these checks had shown: [the journal](../journal/bugs/README.md) describes them. On 3db6a8b, which has most of their fixes, the simulation passed 20,000 seeds with 481,381 faults.
On 1ac15ef, `scripts/run-faults.sh` passed seeds 1 to 4 on one machine: 12 tests with 427 faults and 1,575,181 checked operations.
The latest [independent check](../journal/history-check-of-0.4.0.md) of release 0.4.0 found no violation in 24,608 requests under 48 faults; one of its 236 histories was inconclusive.
