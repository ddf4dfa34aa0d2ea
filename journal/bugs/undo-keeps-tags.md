# `undo` kept later changes of tags and ACLs

**Found by** the developers, who documented it as a limit.

**How it showed.** After an undo, an object had the tags that it got after the target time.

**Cause.** Such a change rewrote the version's row, so the index no longer had the former value.

**Fix.** From format 4 a manifest records the time of its last such change and, while versioning is enabled, its former states. The undo adds a version with the state of its time.
If that state was dropped or has expired, the key is `unknown`. Former tags are deleted data that the index keeps, so `check-erased` reports them, and `NoncurrentDays` expires them.

**Cost.** 7 bytes for each version that was changed, and up to 8 states or 4 KiB with versioning, which its lookups carry too. In such a bucket, `DeleteObjectTagging`
no longer erases the tags by itself. An undo also publishes an object again that was made private after its time.

**Rejected.** A table of its own would need no limit, but every removal of a version would have to search it.

**Test.** `TestUndoRevertsChangesOfTagsAndACL` in `test/deletions`, and `TestFormerTagsExpireLikeNoncurrentVersions` in `internal/meta/index`.
