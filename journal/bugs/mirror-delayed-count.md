# The status overcounted delayed deletes

**Found by** the check of release 0.3.0.

## How it showed

One key that was deleted and uploaded four times showed four delayed deletes, although it existed. The fail-over waits on that count.

## Cause

The report counted tasks, and each delete added one that stayed until its time.

## Fix

It counts the keys whose delete waits. The count is taken when the queue opens, because the stored counters are an array that release 0.3.0 must still read.

**Cost:** a start reads one row for each waiting delete.

## Test

`TestDelayedCountIsTheNumberOfDeletedKeys` in `internal/ops/mirror`.
