# An `undo` after a restore took back uploads from before its time

**Found by** the independent test of the operator's tools.

## How it showed

The manual asks the operator to repeat an undo after a restore. That also undid every upload between the backup and the undo's time:
a new key got 404, and an edited key served its earlier content. The command named none of them.

## Cause

A version that is copied back has the time of the copy, and the undo compared only that.

## Fix

The undo takes the time of the upload from the receipt that the copy back leaves for each version. An upload of format 1 has no time, so its key is `unknown`.

**Open:** the disks record when bytes were sent, and not the commit, so an upload that was in progress at the undo's time can stay
(`TestKnownBugUndoAfterARestoreKeepsAnUploadThatWasInProgress`). The disks are the same whether the commit preceded that time or not. One history needs 200 and the other 404, so no undo can be exact in both.
It therefore names each copied upload of the preceding minute as `unknown`, which that test also checks. `--assume-no-lost-changes` still reverts a later mistake to such an upload, without naming it.
An upload whose commit took over a minute is not named.

**Failed attempt.** The gateway sealed and stored the last blob again, with a new time, whenever its write had taken more than 50 ms. The test of the open bug passed, but the
interval only became shorter: with the data nodes paused for about 30 ms, the undo selected 10 of 10 uploads before a restore, and none after it. Busy disks also repeat their work:
32 uploads of 4 MB from 16 clients left 4,110 MB in the cluster's directories instead of 666 MB. It was removed. No bound can be zero, since a blob is durable before its commit
is proposed. An exact answer needs a record after the commit, which [is collected](failed-upload-copied-back.md) unless a second commit names it.

**Second failed attempt.** With [a bounded second log](changes-after-the-backup.md) the test passed, because the version kept the time of its commit. That page says why it was not adopted.

**Cost:** one lookup for each page of keys, and after a restore one for each version that is newer than the undo's time.

## Test

`TestUndoAfterARestoreUsesTheTimesOfTheUploads` in `test/salvage`.
