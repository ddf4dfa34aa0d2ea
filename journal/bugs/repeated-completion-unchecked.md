# A different second completion was confirmed

**Found by** the independent test of the S3 API.

**Symptom.** After a completion, another with a wrong checksum, size or part number, or with a further malformed part, got 200.

**Cause.** A repetition was recognized by the digest of its ETags alone, to which a malformed ETag adds nothing.

**Fix.** The gateway compares each listed part with the completed object, and verifies the checksum and size as for the first request.
From format 4 the index compares the part numbers and the checksum too, for two completions that overlap. It also keeps whether the object is
sealed, because a repetition lacked `x-amz-server-side-encryption`.

**Cost.** None.

**Test.** `TestAPI/RepeatedCompletionIsVerified` and `TestAPI/RepeatedCompletionNamesEncryption` in `test/s3api`, and
`TestOverlappingCompletionMustEqualTheFirst` in `internal/meta/index`.
