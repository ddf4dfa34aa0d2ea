# A copy onto itself differed from the manual

**Found by** the independent test of the S3 API.

**Symptom.** A change of only the ACL got 400. A source with `versionId=null` changed a multipart ETag. A source that was deleted meanwhile gave 404, not 412.

**Cause.** The ACL did not count as a change, only a request without a version kept the bytes, and the index's `NoSuchKey` was passed on.

**Fix.** `x-amz-acl` counts, a null version that is current keeps its bytes, and the error is translated.

**Cost.** One further lookup for a copy from `versionId=null`.

**Test.** `TestAPI/SelfCopyOfAttributesKeepsETag` and `TestAPI/SelfCopyOfDeletedSourceFailsPrecondition` in `test/s3api`.
