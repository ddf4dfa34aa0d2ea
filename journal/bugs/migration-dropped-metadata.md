# The documented migration dropped user metadata

**Found by** the recreation of public reports about other stores.

## How it showed

`x-amz-meta-tier` was missing at the target, and every command exited with 0.

## Cause

rclone uses some names for its own metadata, and no step compared metadata.

## Fix

[The new check](migration-multipart-overwrite.md) names each such object and fails. rclone still cannot copy the field, so the operator copies those objects with another client.

**Cost:** the migration needs the `photostore` program and a directory for its record.

## Test

`TestMigrationNamesWhatRcloneCannotCopy` in `test/s3api`.
