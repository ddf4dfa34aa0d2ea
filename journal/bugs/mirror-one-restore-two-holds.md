# One restore of the destination began a hold for each bucket

**Found by** the independent test of the clients and connectors.

**How it showed.** With two buckets, deletes stopped again just after `mirror accept`.

**Cause.** The new lineage was stored only for the bucket whose check had found it.

**Fix.** One write stores it, and starts the scan, for every bucket that had the same lineage.

**Test.** `TestOneHoldCoversEveryBucketOfARestoredDestination`.
