# Bucket settings exceeded a member's memory

**Found by** the independent stress test, as a lead. It showed once the gateway's cache was bounded.

**How it showed.** With CORS documents of 60 KB on up to 10,000 buckets, members with `--memory=512MiB` reached 757 MiB.

**Cause.** Every member holds all settings in memory, and only lifecycle documents of over 64 KiB had a common limit.

**Fix.** From format 4 on, that limit of 256 MiB covers all documents. It refuses only the growth of a document of over 1 KiB, so public access can
always be blocked. Format 6 [lowers it to 128 MiB](lifecycle-rules-exceed-member-memory.md).

**Cost.** A cluster that already exceeds the limit keeps its settings, but cannot enlarge them.

**Tests.** `TestAllBucketSettingsHaveACommonLimitFromFormat4`.
