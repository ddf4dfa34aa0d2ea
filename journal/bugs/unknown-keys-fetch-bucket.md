# Unknown access key IDs fetched a bucket's whole record

**Found by** the independent stress test.

**How it showed.** 1,000 connections without credentials named a bucket with 1,000 lifecycle rules. Half of a valid key's requests got 503, and a
member exceeded its memory.

**Cause.** An access key that was not cached was looked up together with its bucket, and lookups of distinct IDs share nothing.

**Fix.** Such a key is looked up alone. If it does not exist, the bucket comes from the cache or from a shared lookup, at the same configuration
version.

**Cost.** One more lookup for a key's first request through a gateway after a change of the configuration, and for each request while the cluster is
closed.

**Tests.** `TestUnknownAccessKeysDoNotFetchACachedBucket`.
