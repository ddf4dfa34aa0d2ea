# A sparse ballast file held no space

**Found by** the independent test of recent fixes.

## How it showed

The metadata directories were moved with `cp --sparse=always`, and their disks filled. Removing the ballast freed nothing, so no member could start.

## Cause

The node took the file's size for its allocated space.

## Fix

It counts the allocated blocks, and so allocates a sparse file again.

## Test

`TestSparseBallastIsAllocatedAgain` in `internal/meta/metanode`.
