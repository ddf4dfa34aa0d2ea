# `mirror accept` deleted an object that was listed only as `replace`

**Found by** the independent test of the mirror.

## How it showed

A key that was held as `replace` was deleted at the source. `held.jsonl` got no new line, and `accept` deleted the destination's only copy.

## Cause

A key got one line for its whole hold.

## Fix

The queue stores the key's last listed action, and another action adds a line. The line is synced before the queue notes it.

**Cost:** one fsync for each held change.

## Test

`TestHeldFileListsTheDeleteOfAHeldKey` in `internal/ops/mirror`.
