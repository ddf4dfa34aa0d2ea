# `check-erased` forgot an unregistered disk

**Found by** a review of [the first fix](bug-check-erased-misses-unknown-disk.md).

## How it showed

A disk that joined after the backup stayed down. The check no longer named it after a second restore, or after a new node had taken its ID and had been forgotten.

## Cause

The disks remembered only the last lost map. The check also took every forgotten ID for one of the backup.

## Fix

A disk keeps the highest ID of all lost maps, and a restore point of format 4 keeps that of its backup.

**Cost:** a disk that joined after the backup, returned, and was then retired and forgotten needs `--wiped-unknown-disks` too. So can one that returned under a lower ID before a second restore.

**Open:** if a new node takes the ID and another restore follows, that node stands for the missing disk. The saved numbers are then the same as if the disk had returned, so a fix must save the identities of the disks. After `init --adopt`, or a backup from before format 4, a forgotten ID is still overlooked.

## Test

`TestErasureCheckNamesAnUnregisteredDiskAfterASecondRestore`, `TestErasureCheckNamesAnUnregisteredDiskAfterItsIDWasForgotten` and `TestKnownBugErasureCheckMissesADiskWhoseIDWasReusedBeforeASecondRestore` in `test/salvage`.

The forgotten ID that is still overlooked: `TestKnownBugErasureCheckMissesAForgottenIDAfterAdoption` in `test/salvage`, and `TestKnownBugErasureCheckMissesAForgottenIDAfterRestoringFormat3` in `test/upgrade`.
