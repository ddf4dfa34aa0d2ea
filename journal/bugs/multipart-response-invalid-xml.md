# A multipart upload of a key with a control character failed

**Found by** the independent test of the S3 API.

**Symptom.** CreateMultipartUpload for a key with U+0001 or U+FFFF failed in boto3.

**Cause.** The response repeats the key, and XML 1.0 cannot carry those characters.

**Fix.** The responses of a multipart upload or a form omit such a key, which the client already knows.

**Cost.** None.

**Test.** `TestAPI/MultipartUploadOfKeyThatXMLCannotCarry` in `test/s3api`.
