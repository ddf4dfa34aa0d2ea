# A torn sector could damage acknowledged records

**Found by** the review of the assumptions about the kernel and the disks. No real disk has shown it.

**Symptom.** In a model of a disk that destroys the sector that it is writing when the power fails, an append and an erasure each damaged an acknowledged record.
The last record is often the same blob on all N owners, so one power loss in a site could have damaged all its copies.

**Cause.** A small append continued in the page of the previous record. An erasure rewrote the pages that a deleted record shared with its neighbours.

**Fix.** Each uploaded record has blocks of its own, so neither an append nor an erasure writes a block of another record. The padding belongs to its record and
is no garbage. Its erasure is a hole. Since a segment of holes has no garbage either, the entries of deleted records in its index and deletion files now count towards its compaction.

The segments of releases up to 0.3.0 stay packed, and so are [copies](padded-copies-fill-disks.md). An erasure in them first stores the new content of the shared blocks in the file `doublewrite`, from which a start restores a
destroyed block. The file names the checksum of each deletion file, because an older release would leave it in place while it erases those records or uses the segment's number again.

**Cost.** Half a block for each uploaded blob on average: 2 KB, which is 14% for blobs of 14 KB and 4% for 50 KB. A blob of 1 KB takes 4 KiB, and one of 4 KiB takes 8 KiB. The same bytes are written.
Blobs of 256 KiB or more had this padding already. An erasure step in a packed segment costs two more flushes, and two reads and writes for each record instead of one.
The bound of `TestDeletedSpaceReturnsToTheFileSystem` is now 1.25 times the padded size, where it was 1.5 times the data.

**Failed attempts.** Starting only each batch at a block left the erasure open. Its padding counted as garbage, so a full disk compacted it, left the state `full`, and filled again.
Copying the neighbours of a packed record first does not help, because their old records must be erased too, and share blocks with the next ones.

**Tests.** `TestTornAppendDamagesNoAcknowledgedRecord`, `TestTornErasureDamagesNoAcknowledgedRecord`, `TestStartRestoresTheTornBlockOfAPackedSegment` and
`TestOutdatedDoubleWriteFileRestoresNoErasedBytes` in `internal/data/blobstore`.
