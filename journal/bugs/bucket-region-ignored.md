# ListBuckets ignored `bucket-region`

**Found by** the independent test of the S3 API, by reading.

**Symptom.** A request for the buckets of another region listed all.

**Cause.** The parameter was accepted and never read.

**Fix.** Only `us-east-1`, which every bucket reports, matches.

**Cost.** None.

**Test.** `TestAPI/ListBucketsFiltersByRegion` in `test/s3api`.
