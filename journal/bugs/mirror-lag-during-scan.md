# The lag ignored the objects that a scan had not copied

**Found by** the independent test of the mirror.

## How it showed

The destination went down during the first copy. The lag was 0.7 s with 971 of 1,000 objects missing, which met the condition for a fail-over.

## Cause

The lag came only from the changes in the log. A gap in the log had the same effect, because it moves the mirror to the log's end.

## Fix

Each scan stores a time that precedes everything it may have to send: the creation of the bucket for a first copy, and the last followed time after a gap.
The lag counts from it until the scan's last task is done.

**Cost:** `PhotostoreMirrorBehind` fires during a first copy.

## Test

`TestLagCoversObjectsThatTheScanHasNotCopied` in `internal/ops/mirror`.
