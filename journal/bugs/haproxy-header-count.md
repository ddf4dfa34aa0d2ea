# HAProxy could not return an object with many metadata fields

**Found by** the independent test with real clients.

**How it showed.** A form with 100 short metadata fields got 204, and every GET of the object through HAProxy got 502.

**Cause.** The configuration raised the buffer's size, but left the limit of 101 header lines.

**Fix.** `tune.http.maxhdr` covers the most fields that 2 KiB of metadata can have.

**Test.** `TestHAProxyPassesAllMetadataFields`.
