# A slow clock at a restore let an undo revive a deleted object

**Found by** the independent test of recent fixes.

## How it showed

The restoring member's clock was 10 minutes slow. An undo to a time between the backup and the restore reverted a delete that the operator had repeated.

## Cause

The undo took the lineage, which is that member's time, for the time of the restore.

## Fix

It takes the time of `finish-restore` if that is later. A restore that was finished before format 4 got [another fix](undo-misjudges-lost-period.md).

## Test

`TestRestoreTimeIgnoresASlowClockOfTheRestoringMember` in `internal/ops/undo`.
