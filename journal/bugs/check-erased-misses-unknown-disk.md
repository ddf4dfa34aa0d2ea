# `check-erased` missed a disk that joined after the backup

**Found by** the independent test of the operator's tools.

## How it showed

A data node joined after the backup, and was down during the restore. The check passed while its disk held deleted objects. A disk that joined and was replaced in that time was equally unknown. The independent test of recent fixes found the same for any replaced disk after `init --adopt`.

## Cause

The check asked only the nodes of the restored map.

## Fix

Each disk remembers its own and the highest node ID of the lost index. An ID that no registered disk had is the holder `replaced_disk`, named `unregistered`.

**Cost:** a disk that joined and retired after the backup needs `--wiped-unknown-disks` too.

[Its limits](check-erased-forgets-unknown-disk.md) are partly fixed.

## Test

`TestErasureCheckNamesADiskThatTheRestoredIndexLacks` in `test/salvage`.
