# Checking release 0.2.0

The problem: the speed work changed the transport, the HTTP parser, the segment writer and the index's caches after the fault
tests had last run at length. A second round of speed work followed, and then [the final check](#the-final-check), whose [totals](#totals) are below.

## Review

Reading those changes found no wrong answer, loss, leak or crash. It found two gaps in tests:

- `TestRollbackToSoleVoterKeepsAcknowledgedWrites` had lost its last step, in which the two intact members serve without
  the rolled-back one. It has that step again, and passes.
- The index's tests installed only checkpoints whose keys the key filter already knew, so a filter that survived an install
  could pass. Two new tests cover that and a version that becomes current again. Each fails on its planted bug.

The recorder's bodies are mostly below 2 KiB: only 1 in 200 can bypass TLS or leave with sendfile. So `photostore bench` also ran
with large objects and verified every answer:

| Run | Requests | Wrong | Afterwards |
|---|--:|--:|---|
| Race detector, up to 12 MiB, deletes with a grace period of 4 s, 4 data nodes killed in turn, a gateway paused | 6,043 | 0 | No race, no deleted segment open, a clean `fsck --deep` |
| HTTPS, up to 18 MiB, 150 slow clients | 1,303 | 0 | Every key read back |
| That cluster, after bit flips throughout the segments of 2 of its 4 data nodes | 1,928 | 0 | Repaired, a clean `fsck --deep` |

## Which commit each run had

| Commit | Change from the previous row | Runs |
|---|---|---|
| b85debb | | Fault seeds 101 to 103, and 201 and 202 with 5 metadata nodes. `test/disasters`, `test/metagroup`, the upgrade. 10,000 simulation seeds, and 500 for each disaster and schedule |
| d329155 | An audit when collection is turned on; `member add` waits | Fault seeds 301 and 302, the upgrade, the simulation |
| f965556 | Slabs in the gateway's cache | Fault seeds 401 and 501, the upgrade, the virtual machines |

The first six seeds of 20 episodes did not draw `crash-without-repair`, so seed 501 ran 4 episodes of only that fault.

A simulation seed costs 0.21 s of CPU. Beside other load, one process with `GOMAXPROCS=20` ran 27 seeds a second, and 20 processes
with `GOMAXPROCS=1` about 50. Each of those ran 125 seeds, too few to require the rare paths; their sums reach every path.

## Power loss

The virtual machines ran 3 metadata nodes, 6 data nodes, 2 gateways (one without a cache) and the clients, with a repair delay of 8 s and
a grace period of 20 s. In 255 s, power was cut to one and to two data nodes, all data nodes, the leader, a majority with the leader,
all metadata nodes, both gateways, a leader and a data node behind a partition, and six times to all servers. One of those six came 3 s
after a restart, and one while the data disks were limited to 100 IOPS.

Beside the recorder, `bench` sent objects of 64 KiB to 12 MiB: 14,301 requests succeeded, 2,284 failed, and none was wrong. This run does
not check that each failure fell in an outage. All 2,035 keys read back, `fsck --deep` found no fault in 82,377 copies, and the members' indexes were equal.

## Two faults in 102,400 seeds

d329155 passed 63,250 seeds from 2000000. On f965556, two of 102,400 seeds from 3000000 failed. Neither lost data or gave a wrong answer.

| Seed | Fault | Fix |
|---|---|---|
| 3018024 | A member probed its leader at an empty address, and the simulated network panicked | No probe without an address |
| 3023396 | No leader, for ever. A fourth member was removed, and then all lost power and another its disk. The two intact voters had lost the unsynced commit index, so they counted four voters again. Only the removed member knew of the commit, and it no longer voted | A member without a leader commits a membership change in its log that a peer has applied |

The first attempt at the second fix did nothing, because it listened only to members, and the removed one had a new ID. With both fixes, the same 102,400 seeds
pass, as do `test/metagroup` and `test/disasters`. The virtual machines' power losses were not repeated.

A review then noted that the raised commit index outdates the member's comparisons of histories, which matters if the log has already forked. They are now
repeated. That schedule was found by reading and not reproduced. The 102,400 seeds pass with this change too.

## The final check

The commits from 56121a6 to aab6a13 changed the index's apply path, listings and filters, the hedging loops, the layout of large writes
and the gateway's connections.

### A second reading of the code

Reading them found no wrong answer, loss or leak, and each changed fault test as strict as before. Three experiments tested what the histories seldom reach:

| Experiment | Result |
|---|---|
| A temporary test of the index, 150 seeds, 10 of them under the race detector. Mass deletions were replayed in segments, with prefetches, a format upgrade and crashes during Apply. Concurrent readers compared listings with and without gaps, and lookups with and without caches | No difference in 72,000 listings with gaps and 15 million lookups. About 1,000 restarts loaded a stored filter, each with every key. Only 43 restarts fell inside an Apply |
| The race detector, objects of up to 12 MiB, 256 partitions, 5 processes killed in turn and then all | No race, a right history of 24,846 operations, a clean `fsck --deep` |
| Three planted bugs against the bounds of `write_plan_test.go` | Each fails. Behind a frozen disk the longest write takes 32 to 37 commit times, the bound is 45, and without the hedge it takes 67 to 69 |

One run failed. With the race detector, 65,536 partitions and 6 cores of a machine at a load average of up to 70, the cluster served almost no request
for five minutes after all its processes were killed. The history's read-back timed out, and `bench` then read every key back. In a repetition, a metadata
node's profile was mostly the race detector, the encoding of partition records and the reading of partitions. The likely cause is that a fetch of the
placement map then outlasts its timeout, and is repeated while the member still encodes the abandoned answer. Without the race detector, the same faults
ended in service 2 s after the restart. Nothing was changed.

### One fault in 102,400 seeds

On aab6a13, seed 5013773 of the seeds from 5000000 violated I6. A PUT was abandoned, a later PUT of its key committed, and all nodes lost power.
Then an expiry of the later version and the abandoned PUT shared a batch. A write's log index is recorded only in the key's current row, and a deletion's
only at the end of its batch. So the expiry removed the only evidence, and the abandoned PUT took effect.

The fault is older than the speed work. By reading, no release could build that batch: the leader sends expiries through its own client, and a gateway sorts
its commands by deadline. The simulation sends both through one client.

| Option | Outcome |
|---|---|
| Give the simulation's expiries their own client | Rejected: the index would still depend on an order that it does not check |
| Sort the commands without a deadline last | Rejected on paper: a PUT would then hide a conflict from the expiry |
| Remember, until the batch ends, the log index of each version that it replaces | Chosen, from format 2 on. `TestEarlierCommandOfABatchHidesNoConflict` fails without it |

### Runs

| Commit | Runs |
|---|---|
| 91f1f97 | 3,000 simulation seeds from 4000000, and fault seed 601 |
| aab6a13 | The simulation. Fault seeds 701 to 707, of which 703 and 707 had 5 metadata nodes. The upgrade, `test/disasters`, `test/metagroup`, all 38 planted bugs, the first power losses |
| 3ef67f4, with the fix | The same simulation seeds, which all pass. Fault seeds 801, and 802 with 5 metadata nodes. The upgrade, the second power losses |

The virtual machines had the roles and settings described above, and each server had 2 cores. Beside the recorder, `bench` sent 100 requests/s for objects of 4 KiB
to 12 MiB, 45% of them of 2 MiB. Each run included a power loss of all servers 4 s after a restart, and one while the data disks were limited to 100 IOPS.

| Commit | Load | `bench` succeeded | Failed | Wrong | Keys read back | Copies in `fsck --deep` |
|---|--:|--:|--:|--:|--:|--:|
| aab6a13 | 275 s | 23,383 | 4,183 | 0 | 3,137 | 74,049 |
| 3ef67f4 | 170 s | 13,638 | 3,338 | 0 | 2,047 | 16,821 |

Both times `fsck --deep` found no fault, and the members' indexes were equal. Neither run checks that each failure fell in an outage. The second ran on new
machines and was slower from its start, at a quarter of the recorder's rate overall. The cause was not examined.

## Tests that failed only on a loaded machine

| Test | Cause | Change |
|---|---|---|
| Locating an object; salvage without a backup | A hedged write leaves the copies of its abandoned attempt. With a frozen node, 15 of 18 uploads had 4 or 5 holders | Upload until no hedge was sent (0 of 18), or wait for the collection |
| Rolling restart | Inferred from timestamps: the starved test wrote a request after the gateway had drained. An injected delay reproduced the error, and not after the change | The balancer checks readiness again only after such a late first write |
| Settings during a request | The client did not wait for `100 Continue`, which probably let the test end during a callback. Later the store's own delay gave the documented 503 of I6 | Wait for it, and repeat after that 503 |
| The console's advice | Nodes were named in the order of their registration | They are sorted |
| A disk wiped under a running node | The node created a file during the removal of its directory | Repeat the removal |

## Totals

Checked operations are those with a definite answer. Commit 3ef67f4 is aab6a13 with a fix of I6, which one simulation seed had failed.
No other run below failed. The simulation and the power losses used virtual machines, and the others one shared 32-core machine.

| Run | Commit | Faults | Checked operations |
|---|---|--:|--:|
| `test/simulation`, 102,400 seeds from 5000000 | 3ef67f4 | 2,491,415 | 17,568,064 |
| Its 7 disasters and 10 scripted schedules, 1,600 seeds each | 3ef67f4 | | |
| All 29 faults on real processes, 7 seeds with `-groups=8` | aab6a13 | 388 | 1,720,441 |
| The requests in those runs that had to succeed. The longest took 4.0 s | | | 259,354 |
| 2 more seeds | 3ef67f4 | 113 | 802,763 |
| `test/upgrade` | 3ef67f4 | | 64,258 |
| 12 virtual machines, with objects of up to 12 MiB: 20 power losses (7 of all servers at once), a partition and slow disks. Then `fsck --deep` | aab6a13 | 22 | 216,137 |
| The same with 10 power losses (5 of all servers) and slow disks | 3ef67f4 | 11 | 33,525 |
