# Delete markers displaced the versions that a lifecycle rule retains

**Found by** the independent test of the S3 API, by reading.

**Symptom.** With `NewerNoncurrentVersions` of 2, three deletes of a key let the scan expire its last version with data.

**Cause.** The scan counted every newer row.

**Fix.** An object expires only once that many newer noncurrent versions have data. Markers expire as before.

**Cost.** Keys with many markers keep more bytes.

**Test.** `TestDeleteMarkersDoNotCountAsRetainedVersions` in `internal/meta/index`.
