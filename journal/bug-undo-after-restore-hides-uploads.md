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
(`TestKnownBugUndoAfterARestoreKeepsAnUploadThatWasInProgress`). The disks are the same whether the commit preceded that time or not. Calling every upload of the
preceding minute `unknown` would leave the mistakes on those keys in place, which the test below forbids.

**Cost:** one lookup for each page of keys, and after a restore one for each version that is newer than the undo's time.

## Test

`TestUndoAfterARestoreUsesTheTimesOfTheUploads` in `test/salvage`.
