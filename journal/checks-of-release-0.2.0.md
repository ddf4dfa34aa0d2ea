# Checking release 0.2.0

The problem: the speed work changed the transport, the HTTP parser, the segment writer and the index's caches after the fault
tests had last run at length. [guarantees.md](../docs/guarantees.md#results) has the totals. No run failed.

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
