# A former grace period delayed collection

**Found by** an independent test of expiry and collection.

**Symptom.** After `gc-grace` had been 7 days and was 4 s again, data nodes collected nothing for up to 21 hours.

**Cause.** They spread their work over half a generation, and kept the due times that they had drawn from the former value. The leader's scans for expired uploads, sessions and
versions also kept a pause of up to 12 hours.

**Fix.** A data node shortens its remaining delays in proportion, so they stay spread. The leader computes a pause from the present value at each step.

**Cost.** None.

**Tests.** `TestLowerGracePeriodAppliesToThePlannedCollection` and `TestLowerGracePeriodEndsThePauseBetweenScans`.
