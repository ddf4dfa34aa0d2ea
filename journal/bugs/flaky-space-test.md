# The test of returned space depended on the scheduler

**Found by** a run of the unit tests on a busy machine.

**Symptom.** `TestDeletedSpaceReturnsToTheFileSystem/large/memory` measured 5.8 MB against its limit of 5.3 MB, 29 times in at most 1,800 runs.

**Cause.** A race in the test. The commit goroutine formed batches while the test still queued blobs, and a segment ends with a batch.
In the failures examined, the active segment held one live and three deleted blobs. Compaction copied the seven other live blobs into it, which lowered its garbage to 27%.
That is below the documented threshold of 30%, so the store was right to keep it. The test's limit of 1.25 times the data is stricter than that threshold allows for every layout.

**Fix.** The test sets `ManualCommit`, so each run has the same batches. Its limits, blobs and seed are unchanged.

**Cost.** None in the product. This test covers one layout for each blob size.
`TestDeletedSpaceReturnsWithAnyBatchBoundaries` leaves the batches to the scheduler, with the limit of 1.5 times the data that release 0.3.0 had.

**Test.** The same case passed 1,800 of 1,800 runs under load.
