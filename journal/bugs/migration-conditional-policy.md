# `check-migration` took a policy with a condition for a public one

**Found by** the independent test of the clients and connectors.

**How it showed.** The source admitted anonymous reads only from the host of the check. The copy had `public-read`, and the check exited with 0.

**Cause.** One unsigned request stood for every client.

**Fix.** That request counts only if the source has a policy, and no statement that may cover the read has a condition on the client.

**Cost.** The check needs the right to read the source's policy if only the target's ACL is public.

**Test.** `TestConditionalPolicyDoesNotCountAsPublic`.
