# A part that was sent twice failed the completion

**Found by** the independent test of the S3 API.

**Symptom.** A completion got `InvalidPart`, which clients do not retry, while a duplicate of a part with the same bytes committed.

**Cause.** The index refuses a part whose revision has changed since the gateway read it, and the gateway passed that refusal on.

**Fix.** The gateway reads the parts again and compares their ETags. After 8 attempts it answers 503.

**Cost.** One further commit in that race.

**Test.** `TestAPI/CompletionToleratesIdenticalPart` in `test/s3api`.
