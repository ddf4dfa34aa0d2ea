# `check-erased` ignored replaced disks

**Found by** the second independent test of the operator's tools.

**How it showed.** By reading: a replaced disk leaves the placement map once it is repaired, with all of its blobs, and without a decision of the operator.

**Cause.** The check asked only the nodes in the map.

**Fix.** From format 4 on, the index keeps the name of the last such disk. It is a holder until the operator gives `--wiped-replaced-disks`.

**Cost.** After the first replacement of a disk, every check needs that flag.

**Before format 4** a replaced disk and a forgotten node leave the same tombstone. If the map has one at the upgrade, the index records a replaced disk named `unknown`,
so a cluster that has only forgotten a node needs the flag too.

**Tests.** `TestErasureCheckNamesAReplacedDiskThatHasLeftTheMap` in `test/deletions`, and `TestErasureCheckNamesADiskThatWasReplacedBeforeFormat4` in `test/upgrade`.
