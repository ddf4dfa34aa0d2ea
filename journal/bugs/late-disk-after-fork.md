# After a fork, a late disk revived deleted versions

**Found by.** The independent test of the recovery tools.

**Symptom.** Clients deleted versions by ID after `open`. A disk returned nine grace periods later, and `finish-restore` made 15 to 18 of 20 current
again.

**Cause.** The deletion log had been trimmed. After a backup the restore point covers that, but after a fork it proves nothing, and salvage took the
blobs for uploads of a discarded branch.

**Fix.** In a run for late disks, an upload that precedes the restore point stays as `older`, whatever the kind of the restore.

**Cost.** So does an upload of a discarded branch that only late disks hold. The deleted versions are in the private salvage bucket until the operator
empties it.

**Tests.** `TestUploadThatTheKeptBranchMayHaveDeletedIsSuperseded` in internal/ops/salvage.
