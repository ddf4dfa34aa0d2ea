# A change to a private ACL in a gap of the log left a hidden grant

**Found by** a reading of the fixes.

**How it showed.** The copy was public once the destination dropped `BucketOwnerEnforced`.

**Cause.** That setting refuses PutObjectAcl, and only a log entry [made the mirror upload the object again](mirror-hidden-acl.md).

**Fix.** A comparison also does so if the object's tags or ACL have changed since the gap began, which format 4 records. The comparison after a hold keeps the time of those during it.

**Cost.** At such a destination, a change of the tags in the gap also causes an upload. After a first start with a hold, that covers every object whose tags have ever changed.

**Rejected.** An upload of every private object would copy a whole bucket after each gap. A change before format 4 is therefore still missed (`TestKnownBugGapBeforeFormat4KeepsAHiddenGrant`).

**Test.** `TestGapUploadsAChangedObjectIfACLsAreDisabled`.
