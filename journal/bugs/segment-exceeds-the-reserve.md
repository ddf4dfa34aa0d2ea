# One segment exceeded the reserve of small full disks

**Found by** an independent test of the recovery log.

**How it showed.** Three disks of 120 MiB were full, and one node was down until the tail files had filled. After its return every delete got 503, and nothing could make room.

**Cause.** The first segment took all 6 MiB that the tail files held, and the file systems had 5.5 MiB free. Each attempt failed as a whole.

**Fix.** While no partition is writable, and after a failed attempt, the leader cuts the entries into segments of 1 MiB. Each one that is stored frees as much of the tail files. That admits deletes, whose space then takes the rest.

**Rejected on paper.** A size that follows the smallest disk would slow a large cluster for one small disk.

**Cost.** A full cluster writes up to six times as many segments. Deletes that free nothing can still [use up the reserve](../log-backpressure.md#full-disks).

**Tests.** `TestSegmentFitsTheReserveWhileNoPartitionIsWritable` fails without the fix. `TestFullDisksTakeDeletesAfterTheRecoveryLogHasFilled` in `test/disks` runs the sequence on tmpfs. It also passed without the fix, for a reason that is not known.
The original case, with loop devices and a killed node, failed before the fix and passed after it, in one run each.
