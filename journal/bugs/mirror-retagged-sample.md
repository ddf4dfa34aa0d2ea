# A change of tags hid an emptied destination

**Found by** the independent test of the fixes.

## How it showed

The destination was emptied, and the oldest source object then got a tag. The destination kept 1 of 20 objects, and the status showed no failure.

## Cause

The check sampled only the oldest object. A change of tags copies that again and keeps its modification time, so it stayed the sample.

## Fix

Each check also samples a random other object. If many objects have been copied again, detection can take several checks.

**Cost:** one more HEAD a minute for each bucket.

## Test

`TestEmptiedDestinationIsNoticedDespiteACopyOfTheOldestObject` in `internal/ops/mirror`.
