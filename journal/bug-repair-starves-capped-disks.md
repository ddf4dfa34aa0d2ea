# Repair delays reads on a capped disk (open)

**Found by** [the measurement of repair](repair-speed.md#the-reordering-profile-and-capped-disks).

**How it shows.** During a repair, reads exceed their latency limit on a disk whose operations a hypervisor limits.

**Cause.** In the test's model, the disk is fast until it has served the operations of an interval. Repair uses those up, and reads wait for the next interval.

**Test.** `TestKnownBugRepairUsesUpTheOperationsOfACappedDisk` in `internal/data/diskqueue`.
