# After a gap in the log, a deleted key stayed at MinIO

**Found by** the independent test of the clients and connectors.

**How it showed.** `photo/thumbnail` was deleted during the gap. Its copy stayed, and the status was clean.

**Cause.** The scan found deleted keys only in the destination's listing, and MinIO omits `p/q` while `p` exists.

**Fix.** The mirror stores each key with a slash that it has made equal at MinIO, and a scan also visits those.

**Cost.** One row in `--dir` for each such object. Each erasure rewrites them, so `check-erased` waits a second longer for each MiB.

**Rejected.** A second listing helps only if `p` was deleted too.

**Test.** `TestScanDeletesAKeyThatMinIODoesNotList`.
