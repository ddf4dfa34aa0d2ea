# `undo` keeps later changes of tags and ACLs (open)

**Found by** the developers, who documented it as a limit.

**How it shows.** After an undo, an object has the tags that it got after the target time.

**Cause.** Such a change rewrites the version's row, so the index no longer has the former value. A history of those values was not built.

**Test.** `TestKnownBugUndoKeepsALaterChangeOfTags` in `test/deletions`.
