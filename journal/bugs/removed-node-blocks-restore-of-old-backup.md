# A removed node blocked the restore of an old backup for the repair delay

**Found by** the independent test of the operator's tools.

## How it showed

After a backup of 0.2.0, a node was removed and objects were deleted. `finish-restore` then waited, although the operator had retired the node again.

## Cause

The command waited for the format, the format for the retirement of the node that was down, and the retirement for the command to drop the collected objects.

## Fix

While a restore is unfinished, a data node that is down does not hold the format back. If it returns with an earlier release, it is refused until it is upgraded, like a dead one.

## Test

`TestSalvageOfAnOldBackupStoresTheBlobOfAnEmptyObjectWhileANodeIsDown` in `test/upgrade`.
