# A late disk revived a purged key in a recreated bucket

**Found by** the independent test of recent fixes.

**How it showed.** After a restore, a client deleted a key and removed its marker by version ID. The upload returned from a late disk.

**Cause.** The copy back assumed that every delete leaves a marker in a bucket that it has created.

**Fix.** From format 4 on, the first delete without a marker changes the creator of such a bucket, which ends that assumption. The cost is that later uploads of missing keys are `absent`, as in any other bucket. The table of removed deletes was no alternative, because keys share its rows.

**Test.** `TestRecreatedBucketKeepsADeleteByVersionIDWhenADiskReturnsLate` in `test/salvage`.
