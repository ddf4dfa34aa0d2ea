# Without its source bucket, the mirror ignored a restore of the destination

**Found by** the independent test of the clients and connectors.

**How it showed.** The first site's bucket was deleted after a fail-over. A restore of the second site revived the mirror's key, and it deleted 50 of 50 objects there without a hold.

**Cause.** Both checks of the destination's lineage skipped a bucket that the source lacked.

**Fix.** They take the configured name, and need no source bucket.

**Test.** `TestRestoreIsDetectedWithoutTheSourceBucket`.
