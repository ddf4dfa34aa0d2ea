# An undo misjudged the period that a restore had lost

**Found by** a review of [an earlier fix](undo-slow-clock-at-restore.md).

## How it showed

Only in unit tests. The undo trusted the history of a time whose deletes were lost, so it could revert a repeated delete.

## Cause

An unfinished restore, and one before the last, ended at the time of one member's clock. After `member resolve`, the period began with the kept branch's last write, which can follow the fork.

## Fix

A restore point keeps when the previous restore was finished. An unfinished restore lasts until the present. The period begins at the fork if its time is recorded.

**Cost:** until `finish-restore`, every time after the backup counts as lost, as it does afterwards.

That fix left two bounds as estimates: the lineage for the end of a restore from before format 4, and the last write for a fork without a recorded time. Now a bound that is not recorded is the widest possible one.
Such a fork covers every earlier time. Such a restore ends at the first write under the prefix whose version ID follows the backup, or else at the upgrade. Taking the upgrade alone would refuse every undo to an earlier time.

**Cost:** in those periods deleted keys are `unknown` until the operator gives `--assume-no-lost-changes`, which selects the estimates. A restore whose kind an earlier format did not keep counts as such a fork.
The search for that write can list the prefix a second time.

## Test

`TestRestoreTimeCoversEveryLostPeriod` and `unrecorded_periods_test.go` in `internal/ops/undo`, and `restore_point_test.go` in `internal/meta/index`.

`TestUpgradeIsNotTakenForTheEndOfAnEarlierRestore` expected trust in a state that the slow clock produces too. Its index now has the write after the restore that the original case had.
