# An unreadable page counted as erased

**Found by** the independent test of the assumptions about the kernel, by reading.

**Symptom.** If the read of a deleted record failed during its erasure, even once, the record was marked as erased and its bytes stayed in the file.

**Cause.** The erasure overwrites only pages that are not zero, and read an unreadable page as zeros.

**Fix.** Such a page counts as unerased: the deletion file gets no marker, `check-erased` and a retirement do not pass, and compaction copies the
segment whatever its garbage, which removes the file. Writing to the page instead would fail the whole disk for one bad sector.

**Cost.** One compaction of the segment. A segment whose scan at the start met unreadable pages is never removed, so with a deleted record on such a page the node does not report its erasure as complete.

**Test.** `TestUnreadablePageDoesNotCountAsErased` in `internal/data/blobstore`.
