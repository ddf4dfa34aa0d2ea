# `restore --accept-loss` dropped the segments before a lost one

**Found by** an independent test of the operator's tools.

**How it showed.** One of four segments lost its three disks. The restore returned to the checkpoint, so it lacked the objects of the intact segments before that one, and a revoked access key was valid again.
If the lost segment was the newest, the restore failed, although the checkpoint was intact.

**Cause.** A segment can be found and decrypted only by its reference. Its successor had the only one, and only the newest segment led to the checkpoint.

**Fix.** From format 6 on, a segment also names up to eight earlier ones. The reference to the newest segment, which each frame and anchor has, repeats its predecessor and its checkpoint.
A restore that accepts a loss walks past the lost segments, and replays those before the first. An exact restore still stops at once, because each lost segment can cost it a timeout.

**Cost.** About 200 bytes in the header of each frame, and up to 560 in a segment.

**Rejected.** References at the distances 2, 4, 8 and so on need every earlier reference, which a new leader would have to read from the disks. They also pass no run of two lost segments unless further ones follow.

## Several lost segments, and a gap in the tail files

**How it showed.** A review of that fix found two remaining losses. If the two newest segments were both lost, the restore ended at the checkpoint. It also dropped the intact frames before a lost one.

**Cause.** Only the newest frame and the later segments named a segment, and the frame names just two. The frames were joined only backwards from the end of the log.

**Fix.** Each log node lists the segments that its frames have named in the file `log-segments` on its data disk, back to the checkpoint and up to 256. The walk continues with the lists of all nodes wherever the intact segments name no earlier one.
After the last intact segment, the restore follows the frames forwards until one is missing or two branches begin.

**Cost.** Each log node writes and syncs a file of up to 25 kB once for each segment. Frames are unchanged.

**Rejected.** Eight more references in each frame's header would add 560 bytes to every commit, and pass only nine lost segments.

**What remains.** A node looks for a new segment once a second, and each look yields two. Its list therefore omits some if more than two segments are written in a second. A run of lost segments that no list and no intact segment passes hides some earlier ones. `TestKnownBugFrequentSegmentsAreMissingFromTheList` shows this.

**Tests.** `TestAcceptedLossKeepsTheSegmentsBeforeALostOne`, `TestAcceptedLossKeepsTheSegmentsBeforeTheNewestLostOnes`, `TestAcceptedLossKeepsTheFramesBeforeALostOne`, `TestWalkFindsTheSegmentsBeforeTheFirstLostOne` and `TestKnownSegmentsLeadPastAnyRunOfLostSegments`.
