# `check-migration` ignored a policy that restricts a public ACL

**Found by** the independent test of the clients and connectors, from the code.

**How it showed.** A mock source had a public ACL and a `Deny` for other addresses. The check passed a public copy.

**Cause.** The policy was read only if the source lacked the ACL.

**Fix.** A `Deny` that may cover the read makes the object private if it depends on the client. Otherwise an unsigned request decides.

**Cost.** The check needs the right to read the source's policy if any object of the target has a public ACL.

**Test.** `TestDenyPolicyOverridesAPublicACL`.
