# A second hold omitted the keys that were still held

**Found by** reading, in the independent test of the operator's tools.

## How it showed

If a hold began before the acceptance of the previous one had been applied, the new `held.jsonl` lacked the earlier keys. The next `accept` changed them.

## Cause

The new hold removed the accepted file, while the queue still marked its keys as listed.

## Fix

While any change is held, the accepted file becomes `held.jsonl` again.

**Cost:** it can list changes that have been applied meanwhile.

## Test

`TestSecondHoldListsTheChangesThatAreStillHeld` in `internal/ops/mirror`.
