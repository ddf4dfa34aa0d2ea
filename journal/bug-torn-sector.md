# A torn sector could damage acknowledged records

**Found by** the review of the assumptions about the kernel and the disks. No real disk has shown it.

**Symptom.** In a model of a disk that destroys the sector that it is writing when the power fails, an append and an erasure each damaged an acknowledged record.
The last record is often the same blob on all N owners, so one power loss in a site could have damaged all its copies.

**Cause.** A small append continued in the page of the previous record. An erasure rewrites the pages that a deleted record shares with its neighbours.

**Open: the append.** In a first attempt, each batch started at a multiple of 4,096 bytes. That passed the model, and cost half a page for each commit. With one blob in each commit, the padding was 74% of the file for blobs of 1 KB, 14% for 14 KB and 8% for 34 KB.
The padding counted as garbage, so a full disk compacted it, left the state `full`, and filled again. `TestRepairCopiesBlobsOfDeadSubstitutes` failed once after such a cycle,
and the test of the reserve needed a looser bound. The attempt was undone. Padding that compaction does not count is left to try.

**Open: the erasure.** Copying the neighbours first does not help, because their old records must be erased too, and share pages with the next ones. A page for each record would
cost the figures above at any load, and protect no existing segment. A log of the shared pages, replayed at the start, would work and was not built.
Each node erases at its own time, and a damaged neighbour fails its checksum and is repaired.

**Tests.** `TestKnownBugTornAppendDamagesAnAcknowledgedRecord` and `TestKnownBugTornErasureDamagesAnAcknowledgedRecord` in `internal/data/blobstore`.
