# The return from a migration overwrote the old store's objects

**Found by** the independent test of [the new check](migration-multipart-overwrite.md).

## How it showed

With source and target exchanged, the check reported every object, and the manual's next command copied each over its original, which lost its tags and ACL.

## Cause

The check allowed rclone's added metadata only at the target.

## Fix

It allows that metadata, and directory objects, on either side. Its record of equal objects is valid in both directions.

**Cost:** none.

## Test

`TestReturnFromAMigrationKeepsTheOriginals` in `test/s3api`.
