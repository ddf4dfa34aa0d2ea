# An object in a recreated bucket passed the date conditions of a deleted one

**Found by** the independent test of recent fixes.

**How it showed.** After PUT, DELETE, DeleteBucket, CreateBucket and PUT within one second, the first object's date got 304 for `If-Modified-Since` and 206 for `If-Unmodified-Since`.
If the first gateway's clock was fast, that also happened after a pause. Release 0.3.0 has this bug too.

**Cause.** The [date of a deleted object](deleted-date-is-forgotten.md) was stored under a hash of the bucket's ID, and the new bucket has another ID.

**Fix.** The hash covers the bucket's name.

**Test.** `TestRecreatedBucketKeepsTheDatesOfDeletedObjects` in `internal/meta/index`.
