# A draining gateway admits requests that it then cancels (open)

**Found by** the independent test of the fixes.

**Symptom.** One of two gateways behind nginx was stopped under 40 uploads a second. With slow or abandoned uploads, 1 to 88 requests got 502 or 503, and 13 of about 120 downloads of 32 s were cut off.
Before [the gateway confirmed its last uploads](bug-draining-gateway-skips-confirmation.md), the same loads had no error where they were run.

**Cause.** Each reopening of the listeners for a confirmation also accepts new requests. Those cause further reopenings, while the drain's deadline is fixed.

**Why it stays.** The earlier behaviour could lose an acknowledged write, which is worse. No fix was built. Closing reads on a reopened listener without a response is untried.

**Test.** `TestKnownBugReopenedListenerAdmitsANewUpload` is expected to fail.
