# After the loss of two disks, a restore left acknowledged uploads out

**Found by.** The independent test of the operator's tools.

**Symptom.** The index and two data disks were lost, and the nodes started on empty disks. `finish-restore` called 26 of 40 acknowledged uploads `incomplete`.
Release 0.3.0 did not have it.

**Cause.** Salvage [compares an upload's copies with the disks that it could not search](collected-failure-record.md). The leader removed the replaced disks from the
map once the indexed blobs were repaired, although the newer uploads still had one copy.

**Fix.** The leader keeps replaced disks in the map until the restore is finished. They now also count for as long towards the refusal of `finish-restore`.

The restored map still lacked the lost disks that had joined after the backup. Each disk therefore stores its node ID and the map's highest one, and keeps both across a
restore. Salvage counts the former IDs that neither a searched disk nor the restored map accounts for.

**Cost.** `status` lists the replaced disks for longer. A disk that joined and was removed after the backup
counts as lost, so with two of them salvage copies back an upload that has one copy.

**Alternatives.** The descriptor could name the owners, but a blob can move to newer disks afterwards.

**Tests.** `TestUploadsReturnAfterAllButOneOfTheirDisksWereReplaced` and `TestUploadReturnsAfterTheLossOfDisksThatJoinedAfterTheBackup` in test/salvage.
