# `check-migration` overlooked a condition on `s3:GetObjectVersion`

**Found by** the independent test of recent fixes.

**How it showed.** MinIO admitted anonymous reads from one address. The copy was public, and the check exited with 0.

**Cause.** MinIO takes that action to include `s3:GetObject`, and the check did not.

**Fix.** A statement with either action covers the read.

**Test.** `TestConditionOnGetObjectVersionDoesNotCountAsPublic`.
