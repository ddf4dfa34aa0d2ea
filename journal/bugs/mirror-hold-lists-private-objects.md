# A hold of the mirror listed every private object

**Found by** the independent test of the fixes.

**How it showed.** With a key that is not an owner, `held.jsonl` listed 50 equal objects as `unknown`.

**Cause.** A 403 for GetPublicAccessBlock counted as `IgnorePublicAcls`.

**Fix.** Such objects are not listed. The scan after the hold resets their ACLs.

**Cost.** With such a key, `mirror accept` can remove a hidden grant that was not listed.

**Test.** `TestHiddenACLIsResetAfterTheHold`.
