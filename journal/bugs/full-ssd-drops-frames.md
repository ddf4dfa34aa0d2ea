# A full SSD dropped frames that no segment held

**Found by** an independent test of [the log's backpressure](../log-backpressure.md). The bug is older than that change.

**Symptom.** One of three data nodes was down, so no segment was stored. Another program filled the SSDs of the other two. After the loss of the metadata group, `restore` reported a gap.

**Cause.** A tail file [left its SSD](../tail-file.md#when-the-ssd-fails) without its frames, on the assumption that the leader would store a segment at once.

**Fix.** The node stops answering from the file, reads its live frames, and writes them into the new file on the data disk. It does so after any failure, since a read-only SSD has its frames too.
It goes on without them if one is unreadable, if a read hangs for 8 s, or if the data disk has no space for them. The status then shows the gap, as before.
Staying on a full SSD would have kept the frames too, but one shared SSD would then stop all changes while no segment frees its pages.

**Cost.** The move reads and writes up to 256 MiB, and briefly holds them in memory several times over. The format is unchanged.

**Tests.** `TestTailTakesItsFramesFromAnSSDThatCanStillBeRead` and `TestSalvageOfFramesEndsWhenAReadHangs` in `internal/data/datanode`, and `TestSalvagedFramesSurviveAPowerLossUntilASegmentCoversThem` in `internal/data/logtail`.
