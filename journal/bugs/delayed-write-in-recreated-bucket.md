# A delayed write revived an object in a bucket that was deleted and created again

**Found by** the independent test of the core.

**Symptom.** A PUT and a public policy waited for a paused gateway, behind a proxy that hides a close. Meanwhile the client deleted the key, the policy and the bucket,
and created the bucket again. Both requests then succeeded: the object was back, and the new bucket was public. Release 0.3.0 has this bug too.

**Cause.** The gateway resolved the name after its pause, and got the new bucket's ID. The index reported a conflict, but the leader exempted the commands:
it had recorded the later requests under the former ID.

**Fix.** The leader records the arrival of a DeleteBucket under the bucket's name, and every S3 write claims that name too. The check of signature dates uses the same list.
The scope of CreateBucket would not do, because rclone sends that request before its uploads, and would get its own delayed writes refused.

The independent test of that fix found two gaps. A DeleteBucket that got 409 counted too, and gave a delayed write a needless 503: the gateway now refuses a bucket with
versions before it proposes anything. And a delayed CreateMultipartUpload left an empty upload in the new bucket: from format 4 it conflicts like other writes.

**Cost.** One allocation for each write, and one listing for each DeleteBucket.

**Test.** `TestDelayedWriteRevivesNothingInARecreatedBucket`.
