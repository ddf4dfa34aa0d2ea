# An unreadable page counted as erased

**Found by** the independent test of the assumptions about the kernel, by reading.

**Symptom.** If the read of a deleted record failed during its erasure, even once, the record was marked as erased and its bytes stayed in the file.

**Cause.** The erasure overwrites only pages that are not zero, and read an unreadable page as zeros.

**Fix.** Such a page counts as unerased: the deletion file gets no marker, `check-erased` and a retirement do not pass, and compaction copies the
segment whatever its garbage, which removes the file. Writing to the page instead would fail the whole disk for one bad sector.

**Cost.** One compaction of the segment.

**Test.** `TestUnreadablePageDoesNotCountAsErased` in `internal/data/blobstore`.

**Later fix.** A segment whose scan at the start met unreadable pages is never removed, so its erasure never ended. The erasure now punches a hole into the whole blocks of a deleted
record that has an unreadable page, as it does for every large record (`TestUnreadablePageWithinADeletedRecordIsDeallocated`).

**Third fix.** That did not cover a block that the record shares with its neighbor, or a file system without holes. The store cannot remove such a segment by itself: the page may hide the
header of a record that is a blob's last copy, and may be readable again (`TestRecoverySkipsAnUnreadablePageAndKeepsItsRecord`). A page within a record whose header the scan has read hides
nothing, so that segment is compacted like any other (`TestSegmentWithAnUnreadablePageWithinARecordIsErased`). Otherwise the reconciler passes over all partitions of the cluster, and releases the
segment once each has shown N verified copies (`TestSegmentWithAHiddenRecordIsRemovedOnlyAfterItsRepair` in `internal/data/reconcile`).
Until then the page counts as unerased. Before, a hidden record of a deleted object counted as erased. The cost is one read of each partition's record, and one compaction.
