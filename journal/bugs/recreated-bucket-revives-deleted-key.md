# A bucket that an earlier restore had recreated got a deleted key back

**Found by** the independent test of the operator's tools.

**How it showed.** After `restore --open`, a client deleted a key that was uploaded after the backup, and a lifecycle rule removed the marker. `finish-restore` copied the upload back.

**Cause.** The copy back skips the outcome `absent` in a bucket that it has created, because that bucket is versioned and a DELETE leaves a marker. It recognized such a bucket
by its creator alone, so the exception also held in every later restore.

**Fix.** The exception holds only for a bucket that was created after the restore that lost the upload, and that has no lifecycle rule. The report no longer names a bucket of an earlier restore as missing.

**Cost.** After an adoption, the uploads of a late disk are `absent` once the bucket has lifecycle rules, and need `copy-back --absent-keys`.

A delete by version ID needed [a further fix](late-disk-revives-purged-key.md).

**Test.** `TestBucketThatAnEarlierRestoreRecreatedKeepsADeleteAfterTheNextRestore` in `test/salvage`.
