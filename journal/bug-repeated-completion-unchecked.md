# A different second completion was confirmed

**Found by** the independent test of the S3 API.

**Symptom.** After a completion, another with a wrong checksum, size or part number, or with a further malformed part, got 200.

**Cause.** A repetition was recognized by the digest of its ETags alone, to which a malformed ETag adds nothing.

**Fix.** The gateway compares each listed part with the completed object, and verifies the checksum and size as for the first request.

**Cost.** None.

**Test.** `TestAPI/RepeatedCompletionIsVerified` in `test/s3api`.
