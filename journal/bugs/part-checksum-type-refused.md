# UploadPart refused the checksum type that minio-go sends

**Found by** the independent test of the fix for [ignored conditions](ignored-conditions-and-ranges.md).

## How it showed

Streamed multipart uploads of minio-go with CRC64NVME or a full-object CRC got 501. Release 0.3.0 served them.

## Cause

That fix made each operation declare the checksum headers that it applies. The S3 API defines `x-amz-checksum-type` only for the creation and the completion, but minio-go repeats it with each part.

## Fix

UploadPart compares the header with the upload's type.

**Cost:** none.

## Test

`TestPartMayRepeatTheChecksumType` in `test/s3api`.
