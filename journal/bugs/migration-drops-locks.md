# A migration dropped legal holds and retentions, and the check passed

**Found by** an independent test of the features of release 0.6.0.

**Symptom.** After the migration of the manual, a key with `--write` could destroy the copy of an object that had a legal hold and a `COMPLIANCE` retention.

**Cause.** rclone copies no lock, `check-migration` compared none, and the manual did not mention them.

**Fix.** Unless the source says that its bucket has no Object Lock, the check reports a hold that the target lacks, and an unexpired retention that is shorter or weaker there.

**Cost.** One or two more requests for each object of such a bucket, in every run.

**Test.** `TestTargetMustHaveEveryLockOfTheSource`.

**Rejected.** Reading the lock from the download, which a later run skips although the lock may have changed.
