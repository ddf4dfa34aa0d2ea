# `check-erased` missed deleted tags on the data disks

**Found by** the independent test of the fixes for `undo` and the erasure check.

**How it showed.** The command exited with 0 after a `DeleteObjectTagging`. The restore of a backup from before the upload then returned the tags.

**Cause.** The descriptor of an upload's last blob holds its tags for salvage, and a change of tags rewrites only the index.

**Fix.** From format 4 the manifest records the first removal of such a tag. The check names the bucket until that version is gone, and counts the erasure from then.

**Cost.** The check lists buckets without versioning too. Erasing such a tag takes a copy of the object onto itself. A changed manifest has 2 to 8 more bytes.

**Failed attempt.** One time for the whole cluster let any bucket delay the check of all others, which `TestRecoveryUnderFaults` showed. There is now one for each of 64 hashes of the name.

**Rejected.** Without tags in descriptors, a restore would lose them. A rewrite for each change of tags would copy the whole object.

**Test.** `TestErasureCheckReportsRemovedTagsOfAnUpload` in `test/deletions`. [Four further cases](erasure-misses-untracked-tags.md) needed another fix.
