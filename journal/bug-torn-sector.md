# A torn sector could damage acknowledged records

**Found by** the review of the assumptions about the kernel and the disks. No real disk has shown it.

**Symptom.** In a model of a disk that destroys the sector that it is writing when the power fails, an append and an erasure each damaged an acknowledged record.
The last record is often the same blob on all N owners, so one power loss in a site could have damaged all its copies.

**Cause.** A small append continued in the page of the previous record. An erasure rewrites the pages that a deleted record shares with its neighbours.

**Fix.** Each batch starts at a multiple of 4,096 bytes. Every release can read such a segment.

**Cost.** Half a page for each commit. With one blob in each commit, the padding was 74% of the file for blobs of 1 KB, 14% for 14 KB and 8% for 34 KB.
It counts as garbage, so compaction removes it from 30% on, or from 5% when space is low. The test of the reserve now allows a page for each commit after a compaction.

**Open: the erasure.** Copying the neighbours first does not help, because their old records must be erased too, and share pages with the next ones. A page for each record would
cost the figures above at any load, and protect no existing segment. A log of the shared pages, replayed at the start, would work and was not built.
Each node erases at its own time, and a damaged neighbour fails its checksum and is repaired.

**Tests.** `TestTornAppendDamagesNoAcknowledgedRecord` and `TestKnownBugTornErasureDamagesAnAcknowledgedRecord` in `internal/data/blobstore`.
