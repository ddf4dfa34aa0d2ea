# The source of a snapshot can stop uploads

**Found by.** The [measurement of snapshot transfers](../snapshot-transfer.md#a-follower-as-the-source), on a small disk.

**How it showed.** The source kept 2.3 GB of replaced tables in 150 s. Its disk reached the reserve, and the group refused new objects.

**Cause.** A checkpoint links the tables of its moment, so compactions free nothing until the transfer ends.

**Why it is open.** A source that drops its checkpoints at the reserve was built and undone. Uploads continued, but five of five transfers on the test's disk
failed with an expired checkpoint. The members have equal disks and equal compactions, so the group would lack a member and a backup for as long
as the uploads last, which is worse. The refusal slows the compactions and lets the transfer finish. A source could also unlink each file that the
receiver has stored, which needs a new message and only delays the shortage. A disk with room for a second copy of the index, which a
receiver needs anyway, avoids it.

**Test.** `TestKnownBugSnapshotSourceStopsUploadsWithPinnedFiles`.

**Outcome in release 0.5.0.** Since ea469745, the source frees the pinned files first. `TestSnapshotSourceFreesPinnedFilesBeforeItStopsUploads` replaced the test above.
