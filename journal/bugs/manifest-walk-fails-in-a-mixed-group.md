# A walk of all manifests failed while the members ran two releases

**Found by** the independent test of recent fixes.

**How it showed.** One of three metadata members was upgraded from 0.3.0, and the leader was stable. Of 40 runs of `fsck` and `data-key reencrypt --dry-run` on 32,000 versions, 26 failed with
"the cursor is from a metadata node of another release", and 11 counted 42,000.

**Cause.** The [fix for a missed version](manifest-walk-misses-a-promoted-version.md) changed the walk's order and cursor at every format, and assumed that the leader serves all pages. Followers serve them too.
An upgraded member refused the cursor of 0.3.0, and a member of 0.3.0 started over on the new cursor.

**Fix.** A walk that begins below format 4 uses the order and cursor of 0.3.0. The cursor selects the order of later pages, so a walk also survives the change of format.

**Cost.** A walk that begins below format 4 can still miss or repeat a version that becomes current or noncurrent meanwhile, as in 0.3.0. No fix for that was built: a member of 0.3.0 knows no other order.

**Test.** `TestManifestWalkBegunBelowFormat4UsesRowKeyCursors` in `internal/meta/index`. `TestKnownBugManifestWalkBelowFormat4MissesAPromotedVersion` shows the cost.
