# `check-migration` passed an object that the target's policy published

**Found by** an independent test of the clients and connectors.

**Symptom.** The manual advises a bucket policy for the public prefix, because rclone loses ACLs. That policy also published an object that was private at the source, and the check exited with 0.

**Cause.** The check read the policy of the source, but only the ACLs of the target.

**Fix.** For each key that an anonymous `Allow` of the target may cover, the check sends an unsigned request, and requires that the source serves the same clients.
One request cannot test a condition such as `aws:Referer`, so such a statement passes only if the source is public or has an equal condition. Package `remotepolicy` has the rules, which the mirror shares.

**Cost.** One read of the target's policy, and up to four more requests for each object that it covers. The target's access key must be able to read the policy.

**Test.** `TestPolicyOfTheTargetMustPublishNoPrivateObject`.

**Rejected.** The unsigned request alone, which misses every object behind a `Referer` or an address. Reporting every conditional grant, with which a copied policy could never pass.

**Correction.** An independent test of this fix found that one policy could differ from itself, because MinIO returns every condition value as a list. The values are now compared as sets of strings.
