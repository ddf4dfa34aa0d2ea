# A held DELETE followed its unnumbered retry into a new bucket

**Found by** a review of [the fix for held attempts](held-attempt-follows-its-retry.md).

**Symptom.** A proxy held a DELETE of rclone or mc. Its retry succeeded, and the bucket was deleted and created again. The first attempt then destroyed an upload in the new bucket.

**Cause.** The fingerprint that identifies an unnumbered retry was a hash of the whole command. That has the bucket's ID and the version of its policies, which the gateway looks up anew for each attempt.

**Fix.** From format 6 the hash omits them, also for a change of tags or of a bucket's settings, and for DeleteBucket. A late command carries the former hash too, so a retry from before the upgrade still counts.

**Cost.** A late command that is no upload makes one more point read in each scope.

**Rejected.** Any change by the same client could count as the retry, without a fingerprint. That would refuse the concurrent slow uploads of one client, and hosts behind one address whose clocks differ by 250 ms.

**Tests.** `TestHeldDeleteUndoesNoUploadAfterItsRetry` and `TestUnnumberedRetryOfFormat5RefusesAHeldDeleteOfFormat6`.
