# A PUT that got 412 replaced the object after a restore

**Found by.** The independent test of the fixes to the recovery tools. Release 0.3.0 did not have it.

**Symptom.** A data node crashed under PUTs with `If-None-Match: *`, and stayed down for the grace period. After a restore, 14 of 2000 keys had content
that had been refused.

**Cause.** The node had stored the upload, but not the record of its failure. The other nodes collected both. The copy back took the missing record for
a success.

**Fix.** A PUT whose condition does not hold [no longer reaches a disk](impossible-condition-copied-back.md). For the other failures, salvage counts
the copies. An upload that lacks at least two, and more than the unsearched disks can hold, stays in the salvage bucket as `incomplete`.

**Cost.** An acknowledged upload stays too if two of its copies are missing from disks that were searched. `--keys` returns it if its key is absent.

**Alternatives.** Requiring every copy would leave acknowledged uploads behind after one corrupt record, or while one node is missing that joined after the
backup. An adopted index knows no missing node at all.

The first version took an acknowledged upload for incomplete in a second restore, while its original blobs were being collected. Salvage now prefers
the form with more copies (`TestSalvagedCopyStandsForAnUploadThatIsPartlyCollected`).

**What remains.** A failed upload returns if all but one of its owners were down while its record was collected, which one node suffices for with two replicas.
No rule of salvage can prevent that. In another history the upload was acknowledged, the same two owners crashed, and the third lost its copy to corruption. Both histories leave the
same two records, and to leave the upload behind would lose the acknowledged one. A record of each commit [was tried](failed-upload-copied-back.md). It would separate them only together with each disk's progress of collection, which was not built.

**Tests.** `TestUploadLacksCopiesUnlessUnsearchedDisksCanHoldThem` and `TestPlanCopies` in internal/ops/salvage.
`TestKnownBugFailedUploadOnTwoStaleDisksLooksComplete` there is expected to fail.
