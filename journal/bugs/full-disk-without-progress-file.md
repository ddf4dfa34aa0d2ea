# Full data disks without a `progress` file refuse deletes

**Found by** the second independent test of the operator's tools.

**How it showed.** Other files filled every data disk of a 0.2.0 cluster to its last byte. After the upgrade, every DELETE got 503.

**Cause.** From format 4 on a commit needs stored witnesses, and the `progress` file that holds them could not get its first two pages.

**Fix.** Partial. The store gives up its reserve file for those pages, and allocates both at once.

**Still open** for a disk without a reserve file: one that holds no blob, that filled up with less than 8 MiB of blobs under an earlier release, as in the original case, or that has used it up. Freeing 8 KiB should end it.
The only allocated space on such a disk holds its identity or its blobs, where a torn write would lose them. A commit without a witness would hide a rollback.

**Cost.** The disk has less space for its next compaction.

**Test.** `TestFirstProgressOnAFullDiskUsesTheReserve`, `TestFirstProgressOfASmallStoreOnAFullDiskUsesTheReserve` and `TestFirstProgressOnAFullDiskWithoutAReserveReportsDiskFull` in `internal/data/blobstore`.
