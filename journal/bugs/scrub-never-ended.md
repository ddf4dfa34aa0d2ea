# The scrub of a small store never ended

**Found by** the independent test of the data plane, by reading.

**Symptom.** A node that restarted more often than it scrubbed 256 MiB never verified its later blobs.

**Cause.** The position was stored only after that many bytes.

**Fix.** It is also stored after each sixteenth of a small store, and at shutdown.

**Cost.** At most 16 more small writes in a pass.

**Test.** `TestScrubOfASmallStoreEndsDespiteRestarts` in `internal/data/blobstore`.
