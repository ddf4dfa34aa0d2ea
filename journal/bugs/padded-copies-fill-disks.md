# Compaction and repair filled disks with padding

**Found by** the independent test of the [fix for torn sectors](torn-sector.md), which caused it. No release has it.

**Symptom.** Release 0.3.0 had stored objects of 1,200 bytes. After the upgrade, deleting 35% of them grew the segments from 5.2 to 10.2 MiB with `--capacity=8MiB`, and uploads got 503.
On ext4, the compaction took the last block and the erasure stopped. The repair of one of six nodes filled a cluster that was 65% full.

**Cause.** Every record was padded to whole blocks, also the copy of a packed one. Compaction assumed that it frees space, and could use the whole reserve file.
The `doublewrite` file of one erasure step needed up to 2 MiB at once.

**Fix.** Only an append must avoid the blocks of acknowledged records, so the copies of one batch share blocks. Copies wait for each other until they have 256 KiB or their
producer's step ends, so that frequent commits of clients do not pad each one. A segment knows which of its records share blocks. The padding at both ends of such a sequence belongs to
its first and last record, so it is no garbage and starts no compaction.

A compaction step takes at most half of what `--capacity` leaves, and frees the copied prefix before the disk is full. Eight blocks of the reserve file, which every disk with a blob now has,
are withheld from compaction and allocated again after each use. The erasure splits its double write until it fits.
The three cases now end with 4.4 MiB, with 32 MiB free on ext4, and 79% full.

**Limits.** A copy must be durable before its source is freed, so a disk that is already at `--capacity` exceeds it by a step of 256 KiB or one blob. Without holes, it does so by the live part of a segment.
A batch has up to one block of padding, so a step that copies a single small blob still takes a block.
A program that takes every free block at once can take the eight blocks while the erasure uses them. Shared blocks then stay unerased until there is space, which `check-erased` reports.

**Cost.** The erasure of a copied blob below 256 KiB needs the double write, and its shared blocks return only through compaction. A commit of clients may carry 256 KiB of copies.

**Tests.** `TestCompactionShrinksAPackedSegmentWithinTheCapacity`, `TestCopiesSharePaddingAlthoughClientsCommitBetweenThem`, `TestFileSystemWithoutFreeSpaceErasesPackedRecords` and
`TestErasureKeepsTheNeighborsInBatchesOfPackedAndIsolatedRecords` in `internal/data/blobstore`.
