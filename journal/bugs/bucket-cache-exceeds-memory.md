# Cached bucket settings exceeded a gateway's memory

**Found by** the independent stress test.

**How it showed.** With 4,400 CORS documents of 60 KB, a gateway with `--memory=512MiB` reached 657 MiB.

**Cause.** The cache of bucket records had no limit.

**Fix.** It evicts records once their documents exceed a 32nd of `--memory`. Their parsed forms are freed with them.

**Cost.** A gateway that uses more settings than that fetches them repeatedly.

**Tests.** `TestCachedBucketDocumentsStayWithinTheirLimit`.
