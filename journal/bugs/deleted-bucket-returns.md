# finish-restore created a deleted bucket again

**Found by.** The independent test of the recovery tools.

**Symptom.** After `restore --open`, a client deleted an object and its bucket. Both returned.

**Cause.** The copy back created every missing bucket, and assumed that no key of it had been deleted.

**Fix.** Once clients were admitted, the uploads of a missing bucket are `absent`. A bucket is created only for an upload that is copied, and one that
`--keys` creates exempts no other key. After an adoption, a receipt shows which buckets clients can have deleted.

**Cost.** In an open cluster, a bucket that was created after the backup returns only with `--keys` or `--absent-keys`.

**Tests.** `TestBucketThatWasDeletedAfterTheRestoreReturnsOnlyWithConfirmedKeys` in test/salvage.
