# `undo` silently chose the version before a removed one

**Found by** the review of the known limits.

## How it showed

If the version that a key had at the time had expired or was deleted by its ID, the key got the one before it, or a delete marker.

## Cause

The remaining versions did not show the gap.

## Fix

[Each version names the object that it replaced](erasure-hidden-version.md). If the oldest version after the time does not fit the one before it, the undo leaves the key alone and prints it as `unknown`.

**Cost:** such a key needs the operator, also when the removed version was newer than the time. Versions from before format 4 show no gap.

## Test

`TestRemovedVersionsAreNotOverlooked` in `test/deletions`.

## After the first fix

The independent test of this fix found two more gaps. If the version of that time was removed while it was current, the next upload names the older one. The time of
that one's promotion now makes the key `unknown` (`TestUndoNamesAKeyWhoseCurrentVersionWasRemoved`), which costs two lookups for each changed key.

An upload after a delete marker also looked like the first of its key. If the marker and the object were removed, before or after that upload, the undo hid the key.
Now a removal records the time of the delete that it conceals, in one of 262,144 rows that the key's hash selects: the marker's time, or the present for a current object
that leaves none behind. Before it hides a key, the undo reads that row, and a later time than its own makes the key `unknown`. So does a time before the bucket had versioning
(`TestUndoNamesAKeyWhoseWholeHistoryWasRemoved`, `TestUndoHidesNoKeyForATimeBeforeVersioning`).

**Cost:** a table and a field of the bucket in format 4, and one read and write for such a removal. Keys of all buckets share the rows, so after 100,000 such deletes since the target time,
a third of the keys to hide are `unknown`. An expired marker counts with its own time, so lifecycle rules do not affect an undo to a later one.

**Rejected:** looking for a marker at the upload costs a disk read in the serial apply path for every new key, and misses a history that was removed before the upload.

The independent test of the recovery tools found that a key was not named if its version of that time was removed and nothing followed: it needed no change, so nothing was checked.
Such keys now get the same two checks (`TestUndoNamesAKeyWhoseRemovedVersionHasNoSuccessor`). **Cost:** two lookups for each unchanged key, and a key whose later upload was deleted by its ID is `unknown` too.
