# After an upgrade, `check-erased` named a tag that no blob held

**Found by** the independent test of recent fixes.

## How it showed

Release 0.3.0 added a tag to an upload without tags, and it was removed after the upgrade. The bucket stayed a holder until the object was copied or deleted.

## Cause

The index does not know which tags of an older version came with its upload, and assumes that all did. The check counted that, whatever it had read from the disks.

## Fix

For blobs from before format 4, only the descriptor on the disk decides. Former tags that the index keeps still count.

## Test

`TestErasureCheckIgnoresATagAddedBeforeFormat4` in `test/upgrade`.
