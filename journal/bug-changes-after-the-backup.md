# A restore loses the deletes and other changes that follow the backup (open)

**Found by.** The design of the restore, which recorded it as a limit.

**Symptom.** An object that was deleted after the backup exists again while its bytes remain, also after an adoption. A
restore to a time before a delete cannot return bytes that were collected.

**Cause.** These changes exist only in the metadata log, and the restore begins with its loss. The data disks look the same whether or not an object
was deleted within the grace period.

**Why no complete fix exists.** Take two histories after one backup. One deletes A and the other B, and the index is lost within the grace period. Both objects must still have
their blobs (I5), and the witness has only a log position. The surviving disks are equal, so any restore is wrong for one history. The same holds for two undos, or two changes of
tags, ACLs, settings or access keys.

To differ, the disks would need a second log: each change synced to them before its acknowledgement, and kept until a backup has it. That has no bound, but a full disk must take
no writes and still serve deletes (I9). It would also keep deleted keys beyond their erasure while no backup is taken.

**Not tried.** A second log of bounded size, written with the witnesses, would narrow the loss. An archive already bounds it to about a second, and the cluster stays closed until the operator
has repeated the changes.

A restore could return every deleted object only if the disks kept its bytes for the archive's retention of 24 hours, or for as long as a single backup exists.
The store promises that they are erased within 25 minutes, and both cannot hold.

**Tests.** `TestKnownBugRestoreRevivesAnObjectThatWasDeletedAfterTheBackup`, `TestKnownBugRestoreLosesAnUndo` and
`TestKnownBugRestoreCannotReturnCollectedBytes` in test/salvage are expected to fail.
