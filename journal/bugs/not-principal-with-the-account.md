# A `Deny` with `NotPrincipal` denied no access key

**Found by** an independent test of the bucket policies.

**Symptom.** The policy exempted one key and named the account beside it, as Amazon's reference of `NotPrincipal` requires. Another key read and deleted the protected object.

**Cause.** The account stands for every signed request, which is right in a `Principal`. Negated, it exempted them all.

**Fix.** Beside a key or a role, the account exempts nobody further. The fix has no cost.

**Test.** Two further rows of the test of principals in `internal/gateway/s3/policy/authorize_test.go`.
