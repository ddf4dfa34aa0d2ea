# A node repaired blobs into a directory that had just been replaced

**Found by** `TestRolledBackDiskCatchesUpAndRevivesNothing`, once, under the race detector.

## How it showed

The node's directory was replaced with an older copy while it was paused. It reported corrupt blobs and copied them again for a second, and only then failed its disk.

## Cause

The new check of the segment files follows that of the directory. A replacement between the two looked like a replaced segment.

## Fix

A changed segment file makes the node check the directory again.

**Cost:** one more read when a file has changed.

## Test

`TestSegmentOfAReplacedDirectoryIsNotRepaired` in `internal/data/blobstore`.
