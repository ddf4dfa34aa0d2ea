# Copying salvaged uploads back

The copy back that this file describes was deleted for [an exact restore](exact-restore.md).

## Problem

The manual said `rclone copy --ignore-existing`. That skipped a photo that had been blurred after the backup, so the original with the face stayed.
It also put a photo that had been taken down back under a public prefix.

The disks record uploads, but no deletes. A photo that was taken down and one that is still public look the same, so no rule can get both right.

## Decision

The rule is that the copy back never widens who can read a key (d324bfa).

- An edit replaces the restored version, and is public only if both are.
- A new key returns private. If a bucket policy would publish it, it stays in the salvage bucket.
- Once clients are in, a DELETE of an absent key leaves no trace, so absent keys stay too.
- A list of keys from the application's database overrides all of that, but never a write after the restore.

The steps have one right order. Dropping the versions without bytes first would make the usual edit look like a new key, because its original has been collected.

## Uploads that were refused

A small PUT is stored before the index evaluates its precondition. A replay would therefore have overwritten a photo with a PUT that got 412.
Descriptors now record `If-Match` and `If-None-Match`, and the replay evaluates them. An upload that failed for another reason cannot be recognized,
so the version that it replaces moves to `replaced-BUCKET`.

A failed attempt can also outlive its successful retry and the DELETE after it, and the first version brought such a photo back. An upload now stays if the index
has had a later one of its key, or if it precedes the backup by more than a minute.

After `restore --until`, the later uploads may be the mistake. That was first a flag of `finish-restore`, but the status, and the run for a late disk, named the
command without it. The index now records the kind of the restore. The command first committed that itself, after all members had downloaded the index.
An interruption in between lost it, and `finish-restore` copied the mistake back. The metadata node now stores it with the first state of the lineage.

The uploads that an operator had left in `salvaged-BUCKET` were planned again after the next restore. In a drill with two restores within a minute, 105 of 418 keys
got a rejected or deleted upload back, and after a fork no time limit applied. An upload whose salvaged version is already in the backup now stays.

A later review reproduced three more ways in which a deleted photo returned (0362339).

| Steps | Cause | Fix |
|---|---|---|
| Remove a salvaged version by its ID, and salvage again | Only the copy back wrote a receipt, so the upload looked unsalvaged | Salvage writes the receipt with the copy |
| A PUT is refused or fails, a DELETE follows, and the index is lost within a minute | A DELETE leaves no row with a time | An upload that precedes the backup stays if its key has had any recent change, by the table that enforces I6 |
| The completion of a multipart upload is repeated, and the object is deleted | The failed completion was joined with the deleted parts | A completion that the index has had excludes the others |

For the second, two simpler rules were rejected. Leaving every upload that began before the backup would also leave the acknowledged ones that were in flight.
The deletion log shows only the deletes of keys that existed, and an application that cleans up after a failed upload deletes an absent key.
The first fix stored in each descriptor the log index that the gateway knew, and excluded only later changes (0362339). The [fault schedule](recovery-under-faults.md)
refuted it with its fifth seed: a gateway can store an abandoned PUT's blob after the DELETE, and only the commit is refused. It can even do so after the backup,
so the descriptor now has the time at which the request arrived (9f5bdfc). That is compared with the backup's last write or delete, because its clock step can be a second earlier (98cf567).

A further review reproduced two more cases, in which `finish-restore` returned a deleted key as a private object.

| Steps | Cause | Fix |
|---|---|---|
| A PUT is refused, a DELETE follows, and the log forks | The rule applied only to backups | It also applies to the branch that is kept. Its margin of 15 minutes holds there only for delete markers, because every upload of another branch precedes the restore point, and acknowledged edits would stay too |
| A gateway is paused for over two grace periods, and then stores an abandoned PUT | The blob had a new generation, but the index had dropped the record of the DELETE | An upload stays if its deadline passed more than a grace period before the backup |

After a fork, an upload below the floor still returns, because the kept branch may have run alone for that long. It can be a failed one that collection had not reached,
which normally takes up to half a grace period more. Keeping the recent changes for a third period would cover that time. It was not built: it changes a replicated rule,
and the deletes of the other branches are lost in any case.

## Moving or copying

| Option | Verdict |
|---|---|
| Copy the bytes again | Not built. After an adoption it needs three times the data's space |
| Write from the disks straight into the original bucket | Not built. The uploads that wait for the application's list would need a second mechanism |
| Link the salvaged blobs into a new version, as [undo](undo.md) does | Chosen. 20,447 uploads took 2.6 s |

Salvage labels its copies with the original bucket for that. Otherwise a later loss of the index would put them into `salvaged-salvaged-photos`.
