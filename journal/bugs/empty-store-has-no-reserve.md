# An empty data node had no reserve file

**Found by** the developers, as a limit of the reserve for the progress file.

**How it showed.** Another program filled the file system of a new data node, which then could not record its progress.

**Cause.** The first pages of the progress file may take the space of the reserve file, and only a store with blobs kept one.

**Fix.** Every store keeps the smallest reserve file, from the first pass of its compaction on.

**Cost.** Eight blocks on an empty disk.

**Test.** `TestFirstProgressOfAnEmptyStoreOnAFullDiskUsesTheReserve` in `internal/data/blobstore`.
