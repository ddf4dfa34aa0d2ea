# An archive on a full disk never removed its expired files

**Found by** the independent test of the operator's tools.

**How it showed.** Once its disk was full, every start of `backup --follow` failed with ENOSPC, also with a shorter `--retention`.

**Cause.** The command wrote `archive.json` before it removed anything.

**Fix.** It removes an unfinished checkpoint and the expired files before its first write, but after it has checked that the archive belongs to the cluster.

**Test.** `TestArchiveOnAFullDiskRemovesItsExpiredFiles` in `test/disks`.
