# `check-erased` missed an overwritten version that was copied back after `open`

**Found by** the independent test of the operator's tools.

## How it showed

Two uploads of a key returned through `copy-back --keys` after `open`. The check passed for a time after both, while the first was readable.

## Cause

It took the time of the copy back for that of the overwrite.

## Fix

It reads the times of the uploads from their receipts, as `undo` does. A copied version whose successor has no such time counts from its own.

**Cost:** after a restore, one lookup for each version that is newer than the given time.

## Test

`TestErasureCheckFindsAVersionThatWasCopiedBackAfterOpen` in `test/salvage`.
