# After a restore, an undo made a deleted version current

**Found by** the independent test of the operator's tools.

## How it showed

After the backup a key was deleted or made private, and after the undo's time it was uploaded again. After the restore the undo reported `revert`, and returned the deleted or public version.

## Cause

The copy back records the restored version as the upload's predecessor, and the undo trusted that.

## Fix

The backup and the disks are the same with and without the lost change, so the key is `unknown` if the time lies between the backup and the restore.

**Cost:** repeating an undo of overwrites after a restore needs `--assume-no-lost-changes`. `TestUndoAfterARestoreUsesTheTimesOfTheUploads` had required the guess, and now requires `unknown` without that flag.

## Test

`TestUndoRevivesNoVersionWhoseDeleteWasLostBeforeAnOverwrite` in `test/salvage`.
