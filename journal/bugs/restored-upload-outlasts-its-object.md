# After a restore, the parts of a deleted object stayed on the disks

**Found by.** The independent test of the operator's tools.

**Symptom.** A multipart upload was in progress at the backup and completed afterwards. The object was copied back and then deleted. `check-erased` passed, but the
parts remained, and a repeated completion returned the object.

**Cause.** The restored index kept the upload as unfinished, although salvage had found its completion.

**Fix.** The salvaged version records the upload's ID, and the copy back aborts that upload once the object is in its bucket. An upload whose object stays in the
salvage bucket is kept, because its completion may not have been committed.

**Cost.** One commit for each such object. A client that repeats the completion after the copy back gets `NoSuchUpload`.

**Tests.** `TestCopyBackLeavesNoPartsOfAnUploadThatWasCompletedAfterTheBackup` in test/salvage.
