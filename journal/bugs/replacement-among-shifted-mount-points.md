# A disk that is replaced while the mount points shift waits for the repair delay

**Found by** the developers, as a cost of [the fix for exchanged mount points](labels-and-disk-identity.md).

**How it shows.** Disk 1 is down. Disk 2 registers at its mount point, and a new disk at the former one of disk 2. The repair of disk 1 begins only after the repair delay.

**Why it stays.** Two histories send exactly these registrations. In one, the new disk has replaced disk 1, whose repair should begin. In the other, it was added, and disk 1 is still starting at a third mount point.
A repair would then copy a healthy disk, which the delay exists to prevent. Nothing tells them apart until disk 1 registers, so the leader waits, and the operator can retire the disk.

**Rejected on paper.** Giving disk 1 the former name of disk 2 would let the new disk replace it. That only chooses the other wrong answer, whenever an added disk shifts the mount points.

**Test.** `TestDiskThatIsMissingAfterTheMountPointsShiftKeepsItsRepairDelay` in `internal/meta/controller` has both histories.
