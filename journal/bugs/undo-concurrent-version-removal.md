# An undo overrode a client that had just removed the newest version

**Found by** the independent test of the operator's tools.

## How it showed

While an undo ran, a client made a version current by deleting the newer one, or a delete marker, by its ID. The undo then hid or reverted the key, and skipped nothing.

## Cause

The promoted row kept the log index of its upload, which the undo's condition compares with the start of the run.

## Fix

From format 4 the removal renews that index, also in a delete marker that becomes the newest.

**Cost:** one more row is written if a removal uncovers a delete marker.

## Test

`TestUndoSkipsAKeyWhoseNewestVersionIsRemovedMeanwhile` in `test/deletions`.
