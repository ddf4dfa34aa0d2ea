# A migration left a private object public

**Found by** the second independent test of clients and connectors.

**How it showed.** A photo was made private after the switch. After the way back it was public, and `check-migration` exited with 0.

**Cause.** Neither rclone nor the check read ACLs.

**Fix.** The check reports a grant to a group that only the target has, so the documented commands copy the object again as private. No listing shows a change of an ACL, so `--dir` does not cache this.
With only that, the way back still exited with 1, because rclone replaces the `btime` of its own copy. The check now allows that if `mtime` holds the same second.

The first version compared only ACLs. The independent test of the fixes published the copies by a policy, as the manual advises, and the way back then made every original private.
The check now also tries to read such an object at the source without a signature.

**Cost.** One GetObjectAcl for each object in every run, also while the writes are stopped, and up to two more requests for a public one.

**Test.** `TestAPI/TestMigrationLeavesNoPrivateObjectPublic` and `TestAPI/TestWayBackKeepsTheACLOfAnObjectThatAPolicyPublishes`.
