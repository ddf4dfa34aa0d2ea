# `restore --accept-loss` dropped the segments before a lost one

**Found by** an independent test of the operator's tools.

**How it showed.** One of four segments lost its three disks. The restore returned to the checkpoint, so it lacked the objects of the intact segments before that one, and a revoked access key was valid again.
If the lost segment was the newest, the restore failed, although the checkpoint was intact.

**Cause.** A segment can be found and decrypted only by its reference. Its successor had the only one, and only the newest segment led to the checkpoint.

**Fix.** From format 6 on, a segment also names up to eight earlier ones. The reference to the newest segment, which each frame and anchor has, repeats its predecessor and its checkpoint.
A restore that accepts a loss walks past the lost segments, and replays those before the first. An exact restore still stops at once, because each lost segment can cost it a timeout.

**Cost.** About 200 bytes in the header of each frame, and up to 560 in a segment.

**Rejected.** References at the distances 2, 4, 8 and so on need every earlier reference, which a new leader would have to read from the disks. They also pass no run of two lost segments unless further ones follow.

**What remains.** The first segment of a term names only two more. If the two newest segments are both lost, the restore ends at the checkpoint. The frames before a gap in the tail files are not replayed.

**Tests.** `TestAcceptedLossKeepsTheSegmentsBeforeALostOne` and `TestWalkFindsTheSegmentsBeforeTheFirstLostOne`.
