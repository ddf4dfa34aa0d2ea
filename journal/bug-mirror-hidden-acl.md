# A private photo stayed public at the destination

**Found by** the second independent test of clients and connectors.

**How it showed.** The destination had `IgnorePublicAcls` until the fail-over. A photo that had been made private was public afterwards.

**Cause.** GetObjectAcl returns the effective ACL, so the copy read as private and the mirror sent nothing.

**Fix.** A comparison sends PutObjectAcl for every private object. If the destination refuses that, as with `BucketOwnerEnforced`, a change of the ACL in the log uploads the object again.

**Cost.** One more write for each compared private object, also during a hold.

**Test.** `TestHiddenPublicACLIsRemoved`.
