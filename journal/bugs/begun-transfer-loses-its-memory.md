# A transfer in progress lost its memory to new ones

**Found by** the independent test of access control and bad input.

**How it showed.** Without a spool, a steady PUT of 12 MiB stalled for 30 s after its first blob and got 503, while later downloads were admitted.
Reading showed that the same timeout truncated a spooled download of several blobs.

**Cause.** An upload released its reservation between two blobs even if nothing was spooled. A transfer that needed memory again failed after 30 s.

**Fix.** An upload releases its reservation only when its bytes are in the spool, and then waits for memory ahead of new transfers.
A download waits for 2 s, and then reads its next blob in ranges of 32 KiB, which need no reservation.

**Cost.** While clients that cannot be spooled hold all memory, a spooled upload waits for one of them to end, and a spooled download costs one read
for every 32 KiB.

**Tests.** `TestUploadKeepsItsMemoryBetweenBlobs`, `TestSpooledUploadOutlastsExhaustedMemory` and
`TestSpooledDownloadFinishesWhileOthersHoldAllMemory`.

**After the first fix.** That wait had no timeout, so an upload kept its connection and its bytes in the spool for as long as others held the memory,
also after its client had left. It now gets 503 after 5 minutes (`TestSpooledUploadIsRefusedIfMemoryStaysExhausted`).
