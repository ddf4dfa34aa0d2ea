# After the loss of two disks, a restore left acknowledged uploads out

**Found by.** The independent test of the operator's tools.

**Symptom.** The index and two data disks were lost, and the nodes started on empty disks. `finish-restore` called 26 of 40 acknowledged uploads `incomplete`.
Release 0.3.0 did not have it.

**Cause.** Salvage [compares an upload's copies with the disks that it could not search](bug-collected-failure-record.md). The leader removed the replaced disks from the
map once the indexed blobs were repaired, although the newer uploads still had one copy.

**Fix.** The leader keeps replaced disks in the map until the restore is finished. They now also count for as long towards the refusal of `finish-restore`.

**Cost.** `status` lists the replaced disks for longer.

**What remains.** The restored index cannot count a lost disk that had joined after the backup.

**Tests.** `TestUploadsReturnAfterAllButOneOfTheirDisksWereReplaced` in test/salvage.
`TestKnownBugLostDisksThatJoinedAfterTheBackupHideAnUpload` shows what remains: with two such disks lost, an acknowledged upload gets 404 although its third copy is intact.
