# A delete skipped `--delete-delay`

**Found by** the independent test of the mirror.

## How it showed

Keys were deleted and uploaded again. The mirror was stopped until that delay had ended, and the keys were deleted again.
Five seconds after its start, the destination had lost 50 of 50 objects, with a delay of 15 s.

## Cause

The upload left the first delete's row. Its task was due, and ran before the mirror had read the second delete from the log.

## Fix

The row now dates the key's newest change: the write that stores a page of the log renews it, and a key that has been made equal loses it.
A due delete waits until the mirror has read the log up to the lookup that found the key absent. The end of a gap in the log counts as a change of every key.

**Cost:** one read of the queue for each changed key while any delete waits, and up to 100 ms for a due delete.

## Rejected

Removing the row when the upload is sent fixes the reported case only. An upload and a delete that are both still unread would skip the delay.

## Test

`TestDeleteAfterAStopGetsItsOwnDelay` in `internal/ops/mirror`.

## After the first fix

The independent test of this fix found that a repeated DELETE of the absent key postponed the delete without end, as in 0.3.0. A plain delete now restarts the delay only
once after the first, and after a command that may have brought the key back (`TestRepeatedDeleteDoesNotPostponeItself`).
