# The mirror skipped a repeated upload, and the copy expired

**Found by** the second independent test of clients and connectors.

**How it showed.** The same bytes were uploaded again on day 20 of 30. The destination expired its copy on day 31, and the status was clean.

**Cause.** A comparison ignored the time of the copy, from which lifecycle rules count.

**Fix.** [An overwrite in the log is sent without a comparison](mirror-equal-md5.md). A scan or a retry now also sends an overwritten object if its copy is older. During a hold that needs equal bodies and `x-amz-expiration`, or a return to the first site would upload the whole bucket.

**Cost.** A return uploads the objects that have an expiry. If the destination's clock is behind, a comparison can upload an equal object.

**Test.** `TestComparisonRenewsACopyThatPrecedesItsSource`.
