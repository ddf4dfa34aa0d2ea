# Deleted or lost

## Problem

After a restore, every object that a client deleted became "an upload that the index lacks" once its grace period had passed. With 100 DELETEs a second,
five of five attempts at `collection on` were refused, and salvage copied the deleted photos.

At the same time, the objects that were deleted after the backup were in the index without bytes. 50,000 of them left 36,262 of 65,536 partitions
unconfirmed, and they stayed so for a grace period after a script had deleted them.

## Options

| Option | Verdict |
|---|---|
| Purge nothing from the index until the salvage is over | Rejected on paper. A blob without any copy blocks its partition until it is purged, and `collection on` waits for that partition |
| Ignore every blob below the backup's floor | [Rejected earlier](salvage.md), because it hides the uploads of another lineage. Comparing the descriptor's lineage corrects that |
| Keep the deletion log until the salvage is over | Chosen, together with the second (a326726) |

With the deletion log, the same script passes at its first attempt, and salvages nothing. The floor is needed only for a disk that returns after the log has been trimmed.

The first version used the floor in every run, which was wrong. Both branches of a forked log have one lineage, so a kept branch that had run for a grace period hid the
uploads of the discarded one. The floor now counts only for a late disk, and only after the restore of a backup.

A hedged write leaves a duplicate, which salvage recognized by the salt in the manifest. If a client deleted the object during the search, the duplicate
looked lost. The search now also reads the indexed blobs of the backup's last generations, so the two records meet whatever happens to the manifest.

## No grace period for the backup's blobs

The first design was a command that purges all pending blobs at once. It would have broken the rule that a purged blob is below the floor. Now a restore
advances the floor past the backup, and until collection is on, those blobs leave the index as soon as they are released. Downloads in progress still find them on the disks.

Parts of an upload that was aborted after the backup block their partitions in the same way, for up to the upload expiry of 7 days. `object drop-lost` aborts those uploads.

## Result

`BenchmarkRestoreDrill` has 100,000 objects and 65,536 partitions, and 50,000 deletes and 20,447 uploads after the backup. On a shared machine with 32 cores,
one run of `finish-restore` took 40 s and ended SAFE. Beside it, 19,907 requests including 2,020 DELETEs had no error and no wrong answer.
