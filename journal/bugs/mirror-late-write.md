# The status hid a write that could still arrive at the destination

**Found by** the review of the known limits, on real processes.

## How it showed

A proxy answered a PUT with 504, and delivered it after the mirror had sent the key's delete. The object existed again until the next recheck, and the status met the condition for a fail-over.

## Cause

The rechecks that correct such a write were in no count.

## Fix

The status counts them as `pending_rechecks`, and a fail-over waits for zero. The last recheck follows the 15 minutes after which a store refuses the signature.
Until a recheck runs, the destination can still have the late state.

**Cost:** a planned fail-over waits up to 20 minutes after a write without an answer, or after a restart with tasks in the queue.

## Failed attempt

After a write without an answer, any other state of its key waited until that signature had expired. One 504 then kept a deleted object at the destination for 15 minutes, whether or not
the write arrived. `TestLatePutDoesNotUndoItsDelete` timed out, and the attempt was undone.

## Rejected

A presigned URL could expire sooner. It would bound only the arrival of the headers, and a photostore at the destination could no longer order the requests by their dates.

Conditional writes do not help: a creation that arrives after the delete finds the key absent, which is its condition.

## Test

`TestReportCountsRechecksUntilALateWriteIsImpossible` in `internal/ops/mirror`.

`TestKnownBugLateWriteRevivesAnObjectUntilItsRecheck` there is expected to fail, and shows the time before the recheck.
