# `check-erased` ignored replaced disks

**Found by** the second independent test of the operator's tools.

**How it showed.** By reading: a replaced disk leaves the placement map once it is repaired, with all of its blobs, and without a decision of the operator.

**Cause.** The check asked only the nodes in the map.

**Fix.** From format 4 on, the index keeps the name of the last such disk. It is a holder until the operator gives `--wiped-replaced-disks`.

**Cost.** After the first replacement of a disk, every check needs that flag.

**Test.** `TestErasureCheckNamesAReplacedDiskThatHasLeftTheMap` in `test/deletions`. Earlier formats record no such disk:
`TestKnownBugErasureCheckMissesADiskThatWasReplacedBeforeFormat4` in `test/upgrade`.
