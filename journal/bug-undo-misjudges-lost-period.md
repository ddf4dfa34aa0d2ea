# An undo misjudged the period that a restore had lost

**Found by** a review of [an earlier fix](bug-undo-slow-clock-at-restore.md).

## How it showed

Only in unit tests. The undo trusted the history of a time whose deletes were lost, so it could revert a repeated delete.

## Cause

An unfinished restore, and one before the last, ended at the time of one member's clock. After `member resolve`, the period began with the kept branch's last write, which can follow the fork.

## Fix

A restore point keeps when the previous restore was finished. An unfinished restore lasts until the present. The period begins at the fork if its time is recorded.

**Cost:** until `finish-restore`, every time after the backup counts as lost, as it does afterwards.

**Limits:** a restore from before format 4 has only its lineage, and a fork without a recorded time begins at the last write.

## Test

`TestRestoreTimeCoversEveryLostPeriod` in `internal/ops/undo`, and `TestRestorePointKeepsTheFinishOfThePreviousRestore` in `internal/meta/index`.

The limits: `TestKnownBugUndoTrustsASlowClockAtARestoreBeforeFormat4` and `TestKnownBugUndoMisdatesAForkWithoutARecordedTime` in `internal/ops/undo`.
