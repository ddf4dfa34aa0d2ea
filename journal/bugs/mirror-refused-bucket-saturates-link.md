# The retries of a refused bucket saturated the link

**Found by** the independent test of recent fixes.

**How it showed.** With 600 objects for a removed bucket and a link of 5 MB/s, the other bucket fell behind.

**Cause.** Each retry sent its body.

**Fix.** After a refused listing, an attempt for that bucket first repeats the listing.

**Test.** `TestMissingBucketReceivesNoFurtherBody`.
