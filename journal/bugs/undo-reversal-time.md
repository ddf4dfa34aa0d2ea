# The rerun of an interrupted `undo` printed a time that did not reverse it

**Found by** the independent test of the operator's tools.

## How it showed

After an interruption and a rerun, an undo with the printed time left 499 of 4,000 keys with the older content.

## Cause

The command printed the start of its own run, by its own clock.

## Fix

From format 4 a version that an undo adds stores the undo's target time. The printed time precedes the oldest such version that the run adds or finds.
An interrupted run prints its target as an absolute time, for the rerun.

**Cost:** 6 bytes for each such version.

## Rejected

One record of an unfinished undo in the index fails with two concurrent undos, and an abandoned one would date a later undo.

## Test

`TestRerunOfAnUndoIsReversedWhole` in `test/deletions`.
