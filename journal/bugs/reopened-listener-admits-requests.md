# A draining gateway admits requests and then cancels them

**Found by** the independent test of the fixes.

**Symptom.** After SIGTERM for one of two gateways behind nginx, 13 of about 120 slow downloads were truncated. With one abandoned upload in 49, 25 other uploads got 503.

**Cause.** The gateway [reopens its listeners](draining-gateway-skips-confirmation.md) for confirmations. nginx sends new requests then, which get only
the rest of the drain's 35 s. A missing confirmation keeps the listeners open for 5 s.

**Partial fix.** A GET or HEAD on a reopened listener is closed without a response, so nginx sends it to the next gateway. The run with downloads then had no error in 2,120 requests.

**Failed attempt.** [Awaiting no confirmation on a closed connection](abandoned-writes-hold-connections.md) did not help the uploads: 23 of 2,076 still got 503.

**What remains.** Writes are still admitted, because nginx cannot resend them. No status contradicted the stored keys. The reopening stays, because the bug that it fixed lost data.
A shorter wait for confirmations was not built: it would fail the uploads of a busy nginx.

**Tests.** `TestReopenedListenerClosesAReadWithoutAResponse` and `TestKnownBugReopenedListenerAdmitsNoUpload`.
