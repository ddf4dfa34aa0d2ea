# A restore made a failed upload current

**Found by.** The review of the copy back, which recorded it as a limit. The test of the known bugs reproduced it.

**Symptom.** A PUT got 503, and readers saw the former object. After a restore, `finish-restore` replaced that object with the failed upload. After a
fork, a failed upload returned under a key that the kept history had deleted, because a disk that had been down still held it.

**Cause.** A blob is stored before its commit, and nothing on the data disks said how the request had ended.

**Fix.** From format 4 on, a gateway whose PUT, copy or completion fails after its last blob stores one more blob, without content, that has the
error. It does so before it answers, and on the same disks if they are writable. The copy back leaves such an upload as `failed`. An upload below the
restore point's floor also stays if every disk was searched and some of its copies are gone, since only collection removes them.

**Cost.** One small write for each such failure, and up to a second before the error. An upload that got 503 but was committed is not copied back
without `--keys`.

**Alternatives.** Replacing no existing key without `--keys` would leave every acknowledged edit behind, such as a blurred photo.

**What remains.** An upload still returns if its gateway crashed before the commit, or could not store the record. So does a completion whose outcome
was unknown, because its repetition can be acknowledged without another blob. `TestKnownBugUploadWithoutAnAnswerReturns` shows the first.

**Why no record is exact.** Take two histories in which the gateway and the metadata nodes crash, just before the commit in one and just after it in the other. After the restart a
reader sees the former object in the first and the upload in the second, and then the index is lost. Nothing ran between the commit and the crash, so the data disks have the same
records, and any rule is wrong for one history. Only reads that wait until the data disks have [a second log](changes-after-the-backup.md) would separate them. Salvage keeps the upload.

**Failed attempt.** The gateway stored a blob without content after each commit, and the copy back required it. The test above then passed. But the index does not name that blob, so it was
collected, and an acknowledged upload older than the grace period got 404 after the restore. Keeping the blob takes a second commit for each PUT, which was not built.

**Second failed attempt.** With [a bounded second log](changes-after-the-backup.md) on the witnesses, the test still failed. That log ends at the last acknowledged commit, and the upload follows it
in both histories above.

**Tests.** `TestUploadWhoseClientGotAnErrorReplacesNothing` and `TestCompletionThatTheRestoredIndexRefusesIsNotCopiedBack` in test/salvage, and
`TestUploadThatTheKeptBranchMayHaveDeletedIsSuperseded` in internal/ops/salvage.
