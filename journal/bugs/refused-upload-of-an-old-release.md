# A restore makes an upload current that release 0.2.0 refused

**Found by.** The second independent test of the operator's tools.

**Symptom.** Of two PUTs with `If-None-Match: *`, the second got 412. After an upgrade and the restore of an earlier backup, it was current. The acknowledged one was
in `replaced-photos`, where it would have expired.

**Cause.** Release 0.2.0 records neither preconditions nor errors on the disks.

**Fix of the loss.** `replaced-BUCKET` has no lifecycle rules any more, and the copy back removes those of release 0.3.0 before it adds an object. It lists a key
as `unverified` if an upload that cannot have a record of failure replaces a version.

**Cost.** Replaced objects take space, and outlast a DELETE of their keys, until an operator deletes them.

**What remains.** The wrong upload is current. No fix is possible: two acknowledged, unconditional PUTs leave the same records, and there the second must win.
A refused upload to a key without any version is not listed, since that would list every new key.

**Tests.** `TestFindAmbiguity` in internal/ops/salvage. `TestKnownBugRefusedUploadOfAnOldReleaseBecomesCurrent` there is expected to fail.
