# A data node named no cause when inodes ran out

**Found by** the independent test of the assumptions about the operating system.

**Symptom.** On a file system with free bytes and no free inodes, the node said only that its disk was full.

**Cause.** The kernel reports both as `ENOSPC`, and the check of every second measured only bytes. It therefore also ended the state `full` a second after each failed write.

**Fix.** That check also reads the number of free inodes. With none, the disk stays `full`, and the log and the error of a write name the inodes.

**Cost.** One more `fstatfs` a second. The node takes no writes in that state, although its open segment could still grow.

**Test.** `TestDiskWithoutFreeInodesIsFullAndNamesTheCause` in `internal/data/blobstore`.
