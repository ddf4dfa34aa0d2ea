# Overwrites fail on hard disks that have room (open)

**Found by** [the measurement of compaction on hard disks](compaction-on-hard-disks.md).

**How it shows.** With 79% live data and 80 overwrites of 50 KB a second on three emulated disks, 23% of the PUTs fail.

**Cause.** Each overwritten byte needs five copied ones, beside its erasure. The changes of that entry ended the failures at 40 overwrites a second, but not at 80.

**Test.** `TestKnownBugOverwritesOfSmallBlobsOutrunTheReclamationOfAHardDisk` in `internal/data/blobstore`.
