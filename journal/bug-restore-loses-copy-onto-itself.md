# A restore loses a copy of an object onto itself (open)

**Found by.** The independent test of the recovery fixes.

**Symptom.** In a bucket without versioning, a CopyObject onto itself with `REPLACE` follows the backup. After the restore the object has its former metadata, and no command names it.

**Cause.** The copy takes over the blobs, so the data disks have no record of it, as with [the other changes after the backup](bug-changes-after-the-backup.md).

**Fix.** None was tried, for lack of time. The copy would have to write its bytes again, or a record that salvage reads. Step 4 of the restore now names such copies.

**Tests.** `TestKnownBugRestoreLosesACopyOntoItself` in test/salvage is expected to fail.
