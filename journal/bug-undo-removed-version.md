# `undo` silently chose the version before a removed one

**Found by** the review of the known limits.

## How it showed

If the version that a key had at the time had expired or was deleted by its ID, the key got the one before it, or a delete marker.

## Cause

The remaining versions did not show the gap.

## Fix

[Each version names the object that it replaced](bug-erasure-hidden-version.md). If the oldest version after the time does not fit the one before it, the undo leaves the key alone and prints it as `unknown`.

**Cost:** such a key needs the operator, also when the removed version was newer than the time. Versions from before format 4 show no gap.

## Test

`TestRemovedVersionsAreNotOverlooked` in `test/deletions`.

## After the first fix

The independent test of this fix found two more gaps. If the version of that time was removed while it was current, the next upload names the older one. The time of
that one's promotion now makes the key `unknown` (`TestUndoNamesAKeyWhoseCurrentVersionWasRemoved`), which costs two lookups for each changed key.

**Open:** an upload after a delete marker looks like the first of its key. If the marker and the object are then removed, the undo hides the key
(`TestKnownBugUndoHidesAKeyWhoseWholeHistoryWasRemoved`). Telling them apart at the upload needs a disk read in the serial apply path for every new key. That was not built.
