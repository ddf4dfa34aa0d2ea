# The request log took a client's word for its address

**Found by** a review of the uses of `X-Forwarded-For`.

**Symptom.** Any client could put another address into `forwarded_for`, even at a gateway with `--trusted-proxy`, directly or before the address that a proxy appends.

**Cause.** The log copied the end of the header. The other uses had been moved to the list of proxies.

**Fix.** `forwarded_for` is the one address that the listed proxies vouch for, as in policies. Without a list, the field is `unverified_forwarded_for`.

**Cost.** A reader of the log needs the new field's name, or the gateways need `--trusted-proxy`.

**Test.** `TestRequestLogNamesOnlyAClientThatATrustedProxyVouchesFor`.

**Rejected.** Ignoring the header in the attempt rule while there is no list. That would [admit late writes](../attempt-rule.md) behind two proxies. A forger there needs the victim's credentials, must change the same object, and can only have a
late write refused or admit its own.
