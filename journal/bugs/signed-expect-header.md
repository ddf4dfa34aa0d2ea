# A proxy that removed a signed `Expect` header caused 403

**Found by** the independent test of deployments.

**Symptom.** An upload whose client signs `Expect: 100-continue` got `SignatureDoesNotMatch` behind a proxy that answers the expectation itself.

**Cause.** A signed header that is absent was taken as empty.

**Fix.** An absent `Expect` is verified as `100-continue`, its only valid value.

**Cost.** None.

**Test.** `TestAPI/ProxyMayRemoveSignedExpectHeader` in `test/s3api`.
