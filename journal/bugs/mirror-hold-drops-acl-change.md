# A hold of the mirror dropped a change to a private ACL

**Found by** the independent test of the fixes.

**How it showed.** Private photos were public once the destination dropped `BucketOwnerEnforced`.

**Cause.** A hold skipped PutObjectAcl, and kept a task only under `IgnorePublicAcls`.

**Fix.** A hold keeps every change of an ACL, and its end starts a scan that resets the other ACLs. Neither depends on the settings of the destination.

**Cost.** One more comparison of all keys after `mirror accept`.

**Test.** `TestHiddenACLIsResetAfterTheHold`.
