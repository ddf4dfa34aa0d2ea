# `check-migration` overlooked a dropped `md5chksum`

**Found by** the independent test of the operator's tools.

## How it showed

rclone copied an object without its metadata `md5chksum`, and the check exited with 0.

## Cause

[The fix for the way back](migration-return-rewrites-originals.md) let the target lack the fields that rclone adds, in both directions.

## Fix

The target may lack them only if the source is rclone's copy of it. That copy has the target's `Last-Modified` as its `btime`.

**Cost:** such an object must be copied with another client. On the way back, a copy that was made without `--metadata` is reported.

## Test

`TestMigrationNamesADroppedChecksumField` in `test/s3api`.
