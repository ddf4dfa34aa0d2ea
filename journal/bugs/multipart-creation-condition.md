# CreateMultipartUpload ignored its condition

**Found by** the independent test of real clients.

**Symptom.** `mc put --if-not-exists` with a file of 20 MiB exited with 0 and replaced the existing object.

**Cause.** minio-go sends `If-None-Match` or `If-Match` only with CreateMultipartUpload, which neither evaluated, stored nor refused it.

**Fix.** The upload's record stores the condition, and the gateway adds it to the completion, so the index decides it at commit.
A check at creation would have let two concurrent uploads succeed. A refusal would have broken the option for large files.

**Cost.** The record's new fields need format 4, so such a request gets 501 during a rolling upgrade. The 412 comes after the parts are uploaded.

**Test.** `TestAPI/ConditionOfCreationHoldsAtCompletion` in `test/s3api`.
