# A zone without a copy, and wrong advice after the loss of two zones

## Four replicas lay in two of three zones

**Symptom.** A history check with `replicas 4` found objects with two copies in each of two zones, under `SAFE`.

**Cause.** The planner had only an upper bound for each domain, the smallest with which N owners fit. With four owners and three zones that bound is two, which allows 2+2+0.

**Fix.** Each domain of the widest level that has several gets a lower bound of one owner, if there are fewer domains than replicas. A lower bound at every level was rejected,
because it can contradict the upper bound of a wider level: with three racks in one zone, one rack in the other and four replicas, it needs three copies in the first zone.
Stripes keep only upper bounds, since their tolerance depends on the largest domain alone. The cost is that a small zone holds a copy of everything.

**Test.** `TestEveryZoneGetsACopyIfThereAreEnough`.

## A former group advised `member confirm`

**Symptom.** In `TestHistoryUnderDisasters` with seed 701, a group on its disks from before a restore waited for a dead zone, and advised the confirmation. That would have given up acknowledged changes.

**Cause.** The restored group had run while the third zone was dead, so its log nodes were in two zones. Half a second after that zone returned, another one lost power. The former group
had no seal quorum, and compared its log with the newest frame only once it had one, although a frame that it lacked had already arrived.

**Fix.** The refusal and the status name the restore as soon as such a frame has arrived. Fencing at that point was rejected: among partial answers, the greatest frame may belong to a history that an operator has given up.

**What remains.** The restore then reported a gap, rightly, since the newest entries were only in the dead zone. That is the loss of two zones. The status has `needs_former_nodes` until a segment holds
those entries, and the fault schedule waits for it before it takes a second zone away. A first attempt waited only for the new log nodes, and met the same gap.

**Test.** `TestRolledBackGroupWithoutASealQuorumDoesNotAdviseAConfirmation`. Seed 701 passes, with 153,663 operations checked.
