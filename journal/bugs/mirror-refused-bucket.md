# One refused destination bucket stopped the mirror of all buckets

**Found by** the independent test of the clients and connectors.

**How it showed.** After 2,048 changes of a removed bucket, no change of the other was sent, and nothing counted as failed.

**Cause.** Each worker took the refused listing for an outage, and waited. The scan likewise repeated one bucket's listing without end.

**Fix.** A refusal is no outage if another mirrored bucket can be listed, so its keys count as failed. The scan continues with the next bucket.

**Cost.** Each change of the refused bucket occupies a worker for its four attempts.

**Test.** `TestRefusedBucketDoesNotStopAnother`.
