# The scrub never ended a pass on a node that kept receiving uploads

**Found by** an independent test of collection and the scrub.

**Symptom.** A node received more bytes in one scrub interval than it stored. After five intervals no pass had ended, a flipped bit in an old photo was unnoticed, and the status
was `SAFE`. For a disk of 40 TB, a sustained 15 MB/s is enough.

**Cause.** A pass ended only at the newest segment, so its position followed the writer.

**Fix.** A pass ends at the segment that was the newest when it began. A record in a later segment has been written since, or verified by the compaction that moved it.
The last segment is stored with the position, so that restarts do not extend the pass.

**Cost.** None. Earlier releases ignore the new field of the position.

**Test.** `TestScrubPassEndsWhileWritesOutrunIt`.
