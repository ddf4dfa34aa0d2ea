# Overwrites fail on hard disks that have room (a limit)

**Found by** [the measurement of compaction on hard disks](../compaction-on-hard-disks.md).

**How it shows.** With 79% live data and 80 overwrites of 50 KB a second on three emulated disks, 23% of the PUTs fail.

**Cause.** Each overwritten byte needs five copied ones, beside its erasure. The changes of that entry ended the failures at 40 overwrites a second, but not at 80.

**Fix.** Since [each record has blocks of its own](torn-sector.md), its erasure is a hole, which returns its space without a copy.
One run each of 12,000 random overwrites in 150 s, on three emulated disks of 1 GiB with XFS:

| Objects of 50 KB | Fill before, with and without the fix | Failed PUTs without the fix | With it |
|--:|---|--:|--:|
| 12,500 | 76%, 73% | 3,117 | 0 |
| 14,500 | 91%, 90% | 6,528 | 1,717 |

**What remains is a limit.** The disks are saturated at this rate, and at 91% they still fill up. A file system without holes, and btrfs, still depend on compaction.
There the padding has raised the test's estimate for 15 s of overwrites from 23 to 26 s, and the double writes have raised it to 48 s.
Without holes, an erasure must overwrite each record, which takes 80 seeks a second at least, and two more for each block that it shares. Compaction then needs its time as well. No order of that work fits one disk, so the manual states the rates.

**Tests.** `TestHolesKeepUpWithOverwritesOfSmallBlobsOnAHardDisk` and `TestOverwritesOfSmallBlobsOnAHardDiskWithoutHoles` in `internal/data/blobstore`.
