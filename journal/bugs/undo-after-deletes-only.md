# A full undo after `--deletes-only` kept an overwrite with the same MD5

**Found by** the independent test of recent fixes.

## How it showed

An object was overwritten by one with the same MD5, and deleted. `--deletes-only` returned the overwrite, and a full undo to the same time kept it.

## Cause

The undo took every version that an undo to the same time had added for a copy of its own source.

## Fix

It compares the first version that had the blobs, which each added version records.

## Test

`TestUndoRevertsAnOverwriteWithTheSameMD5` in `test/deletions`.
