# A metadata node stopped when other files took its disk's reserve

**Found by.** A [comparison of all promises in the manual](contradictions-in-the-manual.md).

**How it showed.** On a completely full disk the node stopped, and could not start again. A group of one member then served no read or delete, against I9.

**Cause.** The reserve was only a threshold for uploads. Any other program could use that space, and a delete is a write to the log.

**Fix.** The node holds space in a ballast file (`metanode/ballast.go`). At the first `ENOSPC` it removes the file and repeats that write, through Pebble's
`vfs.OnDiskFull`. It then stops preallocating write-ahead logs, each of which could take all of that space.

**Cost.** Up to 512 MiB of each metadata disk.

**Limits.** A failed sync still stops the process, and the next start has the space. A program that goes on writing can take the released space too.
Only a file system of its own protects a node from that.

**Test.** `TestCompletelyFullMetadataDiskServesDeletes`.
