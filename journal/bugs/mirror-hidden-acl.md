# A private photo stayed public at the destination

**Found by** the second independent test of clients and connectors.

**How it showed.** The destination had `IgnorePublicAcls` until the fail-over. A photo that had been made private was public afterwards.

**Cause.** GetObjectAcl returns the effective ACL, so the copy read as private and the mirror sent nothing.

**Fix.** A comparison sends PutObjectAcl for every private object. If the destination refuses that, as with `BucketOwnerEnforced`, a change of the ACL in the log uploads the object again.

The first version did that during a hold too, and so erased the last copy of an ACL that the source had lost in a restore. The independent test of the fixes found it.
A hold now lists the object if the destination ignores public ACLs.

**Cost.** One more request for each compared private object. With that setting, a hold lists every private object.

**Test.** `TestHiddenPublicACLIsRemoved` and `TestHoldKeepsAHiddenPublicACL`.
