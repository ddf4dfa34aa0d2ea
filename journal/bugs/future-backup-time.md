# One fast clock hid the age of all later backups

**Found by** the independent test of the assumptions about clocks.

## How it showed

After one `backup` with a clock that was a year fast, the age of the newest backup stayed 0, and neither alert could fire. By reading, a mirror with a fast clock hid its lag in the same way.

## Cause

The index kept the highest time that any client had reported.

## Fix

From format 4 the members' time replaces a stored time that is over a minute ahead of it at a backup's report, which also corrects an earlier wrong value. A mirror's times are moved back by as much as its clock leads the leader's.

**Cost:** a mirror's lag can appear up to a second higher than it is.

A bound without that minute made a fresh backup appear older than its start, and `TestBackupSeriesRestoresAndReportsItsAge` failed once.

## Test

`TestFastClocksHideNoAge` in `internal/meta/index`.
