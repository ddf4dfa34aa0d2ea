# `mirror accept` never ended a hold while a destination bucket was missing

**Found by** the independent test of recent fixes.

**How it showed.** One of two buckets had been deleted. After a restore, no overwrite or delete of the other was sent.

**Cause.** A hold lasts until its comparison ends, and the scan repeated the listing of the missing bucket without end.

**Fix.** `NoSuchBucket` counts as an empty listing if the source lacks the bucket too, or during a hold once the mirror has found the bucket lost. A denied
listing still prolongs the hold, because that bucket may have last copies.

**Test.** `TestMissingBucketDoesNotProlongAHold`.
