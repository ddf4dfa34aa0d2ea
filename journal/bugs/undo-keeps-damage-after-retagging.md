# `undo` did not restore a key whose tags had changed often

**Found by** the independent test of [the fix for tags and ACLs](undo-keeps-tags.md), which had caused it.

**How it showed.** After 9 changes of its tags, a key that was then overwritten or deleted was `unknown`, and stayed damaged.

**Cause.** Unknown tags counted like an unknown version. So did a change of tags that was repeated after a restore.

**Fix.** The content returns with the version's last tags and ACL, and the command prints `unknown-attributes` for the key.

**Test.** `TestUndoRestoresContentWhoseTagsAreUnknown` in `test/deletions`.
