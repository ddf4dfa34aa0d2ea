# `undo` took a delete that was repeated after a restore for a new one

**Found by** the review of [the fix for copied uploads](undo-after-restore-hides-uploads.md).

**How it showed.** An undo revived an object that had been deleted before its time, because the operator had repeated that delete after a restore.

**Cause.** The repetition has a new time, and the first one was lost with the log.

**Fix.** If the undo's time lies between a backup and its restore, every later delete or change of tags or ACL may repeat one from before that time.
The undo leaves that key alone, prints it as `unknown`, and names the time of the restore.

**Cost.** A mistake that followed the restore needs an undo to a time after the restore. Such a time always exists.

**Failed attempt.** The first fix took only the changes before `open` for repetitions. A repetition after it leaves the same index and disks as a first delete, so the undo still revived the object.
Its test required that guess for a first delete, and now requires `unknown`, and the object's return by an undo to a later time.

**Tests.** `TestUndoKeepsADeleteThatWasRepeatedAfterARestore` and `TestUndoKeepsADeleteThatWasRepeatedAfterOpen` in `test/salvage`.
