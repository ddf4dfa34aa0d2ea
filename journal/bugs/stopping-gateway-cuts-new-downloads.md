# A stopping gateway accepted new downloads, and then canceled them

**Found by** an independent test of [the fix for a reload of nginx](nginx-reload-during-a-stop.md), which caused it.

**Symptom.** While one slow upload kept a stopping gateway alive, nginx sent it half of the new reads. Three of six downloads that began 38 s after the signal ended early.

**Cause.** The gateway kept its listeners for the upload's confirmation, and served every request on them, although its drain timeout was running. nginx selects no gateway for a read.

**Fix.** From 500 ms after the drain delay, when it would have closed its idle connections, such a gateway closes a connection without a response unless the request is a write from nginx, a confirmation or a health check. nginx repeats the read at another gateway.

**Cost.** Those reads take one more connection.

**Rejected.** Closing only on `X-Photostore-Require-Ready`, which an earlier configuration of nginx does not send.

**Test.** `TestDrainingGatewayAdmitsNoReadOrUploadWhileItAwaitsAConfirmation`.
