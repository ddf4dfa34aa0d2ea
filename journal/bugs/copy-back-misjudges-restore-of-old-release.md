# After an upgrade during a restore of 0.2.0, the copy back left overwrites and revived a bucket

**Found by** the independent test of the operator's tools.

## How it showed

Every overwrite of a key of the backup was `changed`, although no client had written. A bucket that a client had deleted since the restore returned with its uploads.

## Cause

Releases 0.1.0 and 0.2.0 recorded no restore point. The copy back took the restore for an adoption, after which every version is a client's.

## Fix

Those restores added 2^40 to the last ID. An adoption by 0.2.0 added nothing, and a later one starts above 2^50. Without a restore point, the copy back
therefore rounds a last ID below 2^50 down to a multiple of 2^40, which separates the versions of the backup from later ones.

**Limit:** the backup's generation stays unknown, so an overwrite of format 1 [is `older`](overwrite-of-format-1-stays-as-older.md).

## Test

`TestRestoreOfAnOldReleaseIsFinishedAfterTheUpgrade` in `test/upgrade`, and `TestIDsDistinguishAnOldRestoreFromAnAdoption` in `internal/ops/salvage`.
