# The bytes of an interrupted part stayed until its upload ended

**Found by** an independent test of expiry and collection, and again by one of quotas.

**Symptom.** A client sent 60 MiB of a part and left. Three copies stayed for the 7 days until the upload expired, although ListParts showed no part. They also counted toward
the quota, so the retry of a part of 32 MiB got 403 under a quota of 40 MiB. So did the repetition of a complete part.

**Cause.** The blobs of a large part were staged under the multipart upload, and only the end of that upload released them.

**Fix.** From format 6, a part stages its blobs under an internal upload of its own, as a large PUT does. The gateway aborts that after a failure, and it expires after a crash.
The quota is checked when the part is committed, less the part that it replaces.

**Options that failed.** The first fix released the staged blobs of a multipart upload that had been idle for the grace period. It left them while other parts kept arriving,
so they had to count toward the quota, and an immediate retry was still refused.

**Cost.** One more commit for a part above 8 MiB. A part whose client sends nothing for a whole grace period gets 503. An abort is noticed only at the end of a part in progress.

**Tests.** `TestInterruptedPartIsReleasedAndItsUploadContinues` and `TestInterruptedAndRepeatedPartsTakeNoQuota`.
