# A restore loses the deletes and other changes that follow the backup (open)

**Found by.** The design of the restore, which recorded it as a limit.

**Symptom.** An object that was deleted after the backup exists again while its bytes remain, also after an adoption. A
restore to a time before a delete cannot return bytes that were collected.

**Cause.** These changes exist only in the metadata log, and the restore begins with its loss. The data disks look the same whether or not an object
was deleted within the grace period.

**Alternatives.** No rule of the copy back can tell them apart. Each delete, undo, tag, ACL and setting would have to be synced to N data disks before
its acknowledgement, and be kept until a backup has it. That is a second log, and was not built. An archive bounds the loss to about a second, and the
cluster stays closed until the operator has repeated the changes.

**Tests.** `TestKnownBugRestoreRevivesAnObjectThatWasDeletedAfterTheBackup`, `TestKnownBugRestoreLosesAnUndo` and
`TestKnownBugRestoreCannotReturnCollectedBytes` in test/salvage are expected to fail.
