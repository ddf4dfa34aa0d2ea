# `undo` took a delete that was repeated after a restore for a new one

**Found by** the review of [the fix for copied uploads](bug-undo-after-restore-hides-uploads.md).

**How it showed.** An undo revived an object that had been deleted before its time, because the operator had repeated that delete after a restore.

**Cause.** The repetition has a new time, and the first one was lost with the log.

**Fix.** From format 4 a restore point records when the cluster was opened. If the undo's time lies between the backup and the restore, a delete or a change of tags or ACL
from before the opening may be on either side of it. The undo leaves that key alone, and prints it as `unknown`.

**Cost.** Such a key needs the operator also if its first delete followed the undo's time. A repetition after the opening looks like any client's request, and counts as one.

**Test.** `TestUndoKeepsADeleteThatWasRepeatedAfterARestore` in `test/salvage`, and `TestKnownBugUndoRevertsADeleteThatWasRepeatedAfterOpen`.
