# A repair filled every disk, and stopped all uploads

**Found by** an independent test of the storage nodes.

**Symptom.** At 70% full, one of three racks failed. After the repair delay, the repair filled the other disks, and every PUT got 503. The same happened
with three hosts, with two zones, with a lost zone that was retired, and with a zone whose nodes crashed a second apart. `replicas 4` passed its check, and took
disks from 79% to 93%.

**Cause.** Only one case kept space free: a repair while a whole zone was dead and not retired. The rule named an event instead of a resource. A partition with one
copy got two more, and one without a verified copy, as after a restart, was never checked. A substitute for a dead node began a copy outside the dispatcher.
The check of `replicas` counted the blobs' bytes, and not the used space.

**Fix.** Every copy that the dispatcher begins is charged to `spaceBudget`, which keeps 10% of each disk for uploads, for partitions and for the slots of stripes.

- A repair or a retirement whose planned receiver has no room goes to another node.
  At first a slot did so only for a repair, and a second independent test found that one disk over 90% stopped the retirement of any node with fragments.
  A retiring slot now goes to any member with room that does not reduce its group's spread.
- A last copy gets exactly one more from the reserve, on the emptiest disk. Other moves leave the space for those copies.
- Substitutes begin no copy. The dispatcher turns one into an owner when it fits.
- `replicas` asks the same budget, and the status names the partitions that wait for space.

**Cost.** A cluster that cannot hold all copies within 90% stays `DEGRADED` until it gets more space, where it used to fill up. Such a retirement waits.

**Tests.** `TestNoMoveTakesTheUploadReserve`, `TestLastCopiesGetOneMoreCopyBeforeAnyOtherRepair`, `TestRepairGoesAroundANodeWithoutRoom`,
`TestRetirementOfSlotsGoesAroundANodeWithoutRoom`, `TestHigherReplicaCountCountsAllUsedSpace`, and `TestNearlyFullClusterRefillsAReplacedDisk` for the exception.

## Rejected

- **10% without an exception.** A cluster that uploads have filled to 95% would never refill a replaced disk, although that takes no space that uploads could use.
  So a node may finish if *all* its planned copies leave three quarters of the reserve, or of the median disk's free share.
- **A limit that follows the mean free space, for each single copy.** Each copy lowers the mean, so the limit sinks to zero. The exception looks at the end of the
  plan, which a copy does not change, and it never applies to a receiver outside the plan.
