# A restore loses the deletes and other changes that follow the backup

**Found by.** The design of the restore, which recorded it as a limit.

**Symptom.** An object that was deleted after the backup exists again while its bytes remain, also after an adoption.

**Cause.** These changes exist only in the metadata log, and the restore begins with its loss. The data disks look the same whether or not an object
was deleted within the grace period.

**Why no complete fix exists.** Take two histories after one backup. One deletes A and the other B, and the index is lost within the grace period. Both objects must still have
their blobs (I5), and the witness has only a log position. The surviving disks are equal, so any restore is wrong for one history. The same holds for two undos, or two changes of
tags, ACLs, settings or access keys.

To differ, the disks would need a second log: each change synced to them before its acknowledgement, and kept until a backup has it. That has no bound, but a full disk must take
no writes and still serve deletes (I9). It would also keep deleted keys beyond their erasure while no backup is taken.

An archive bounds the loss to about a second, and the cluster stays closed until the operator has repeated the changes.

**Attempt: a bounded second log.** In a prototype of 154 lines, each round of witnesses carried the log entries since the previous round. A data node encrypted them under
the cluster secret, and synced them to one of two files of 4 MiB. `restore` fetched them from the nodes of the backup, and replayed them up to the first gap.

With three members and six data nodes, 100 objects were deleted after a backup, and two clients wrote each of 300 keys at once:

| Build | Deleted objects that returned | Keys with the wrong upload |
|---|---|---|
| Without the log | 100 | 54 |
| With it | 0 | 0 |
| With it, and then about 20 MB of changes to tags | 100 | 58 |

Both tests below stopped showing their bugs, as did those of [version IDs](salvage-changes-version-ids.md) and of [an undo during an upload](undo-after-restore-hides-uploads.md).
A small PUT took about 810 bytes on all disks together. Three pairs of runs on a busy machine showed no loss of throughput, but the runs without the log differed by 79% among themselves.

It was not adopted, for these reasons:

- **It helps only if it reaches back to the backup**, since one missing entry makes the rest useless. The entries hold the names of deleted objects, which must leave the data disks within 25 minutes.
  With that expiry it serves only a backup of the last 25 minutes, or an archive. The prototype had no expiry, and a deleted name could be decrypted from it after the object's blobs were collected.
- **It destroyed data in a documented use.** `collection off` and the restore of a single backup bring back an object that was deleted by mistake. The prototype replayed that delete, and the object got 404.
  That is the history of the first test below with the opposite expectation, so the operator would have to say which is meant.
- **It changes every restore.** Of the first 63 tests in test/salvage, 18 failed, and the run then crashed. They were not analysed one by one; many expect that the index lacks the later writes.
- It had no handling of full disks, torn writes, forked logs, a new secret, or nodes that joined after the backup.

**What could make it sound.** Encrypt the entries under a key that only the index holds and that changes regularly. Only a backup from before an entry could then read it, and `check-erased` already
covers backups, so the log could stay as long as its preallocated space lasts. `--until` would have to apply to single backups. This was not built.

**Tests.** `TestKnownBugRestoreRevivesAnObjectThatWasDeletedAfterTheBackup` and `TestKnownBugRestoreLosesAnUndo` in test/salvage are expected to fail.

**Outcome in release 0.5.0.** [The recovery log](../recovery-log.md) is that second log, and an [exact restore](../exact-restore.md) keeps every change. Only `restore --accept-loss` still loses them.
