# A large copy onto itself outlasted the client's read timeout

**Found by** the independent test of the clients and connectors.

**How it showed.** With a read timeout of 0.5 s, all four attempts to change the type of a 512 MiB object failed. By arithmetic, boto3's default ends at about 19 GiB.

**Cause.** Such a copy [writes every byte](bug-restore-loses-copy-onto-itself.md) and has no size limit. The gateway sent nothing meanwhile.

**Fix.** Above 64 MiB and after 100 ms, the gateway sends status 200 and the XML declaration, and then a space as the copy progresses. Other copies have at most 5 GiB, and are unchanged.

S3 reports a later failure in an `Error` document. minio-go took that for a success (its issue 2305), as did OpenDAL (7293) and arrow-rs (5938).
The gateway aborts the chunked response instead, which is an error of the HTTP layer for any client that reads the body.
Through nginx, boto3, minio-go and the AWS SDK for Go each reported such a failure as an error, and accepted a success.

**Cost.** The client does not learn the cause of a late failure, and may repeat the copy. A client that never reads the body cannot tell the outcome, as with S3.
A request in HTTP/1.0 gets no early status.

**Test.** `TestLargeSelfCopyAnswersEarlyAndAbortsOnFailure`.
