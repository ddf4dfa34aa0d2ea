# The bytes of an interrupted part stayed until its upload ended

**Found by** an independent test of expiry and collection.

**Symptom.** A client sent 60 MiB of a part and left. Three copies stayed for the 7 days until the upload expired, although ListParts showed no part.

**Cause.** The blobs of a large part are staged under the multipart upload, and only the end of that upload released them.

**Fix.** From format 6, the leader releases the staged blobs of an upload that has been idle for the grace period, as it does for an interrupted PUT. Its parts stay.
A release by the gateway would have missed the gateway's own crash.

**Cost.** A part whose client sends nothing for a whole grace period gets 503. The blobs stay while other parts of the same upload keep arriving.

**Test.** `TestInterruptedPartIsReleasedAndItsUploadContinues`.
