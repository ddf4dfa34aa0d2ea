# A change to a private ACL in a gap of the log left a hidden grant

**Found by** a reading of the fixes.

**How it showed.** The copy was public once the destination dropped `BucketOwnerEnforced`.

**Cause.** That setting refuses PutObjectAcl, and only a log entry [made the mirror upload the object again](bug-mirror-hidden-acl.md).

**Fix.** A comparison also does so if the object's tags or ACL have changed since the gap began, which format 4 records. The bug is **open** if a hold covers that comparison,
because the next one has only the time of the acceptance. An upload of every private object would copy a whole bucket after each hold.

**Test.** `TestGapUploadsAChangedObjectIfACLsAreDisabled` and `TestKnownBugGapDuringAHoldKeepsAHiddenPublicACL`.
