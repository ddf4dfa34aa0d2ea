# `check-erased` passed over a delete marker with a future date

**Found by** the independent test of recent fixes.

**How it showed.** A gateway that was 10 minutes fast wrote a key, and one with a right clock deleted it. `check-erased` exited with 0 for a later time, while a GET by version ID returned the bytes.

**Cause.** A version is [not dated before its predecessor](decreasing-last-modified.md). The check took that date for the time of the delete, or of a multipart upload's completion.

**Fix.** A version whose date was raised stores the difference as `Origin.TimeOffset`. The check and the search for the oldest completion subtract it.

**Cost.** A few bytes in the manifests of such versions, from format 4 on.

**Limit.** A request that the fast gateway itself serves still has that gateway's time. `undo` and salvage still use the raised date.

**Tests.** `TestOverwriteOfAFutureDateRecordsTheTimeOfTheWrite`, `TestVersionIsHeldFromTheWriteOfAMarkerWithAFutureDate`.
