# The documented migration omitted keys

**Found by** the recreation of public reports about other stores.

## How it showed

Of two prefixes that differed only in Unicode normalization, one was missing at the target. Both checks printed "0 differences found".

## Cause

rclone normalizes keys as file names, and its check uses the same listing as its copy.

## Fix

The copy uses `--no-unicode-normalization`, and [the new check](migration-multipart-overwrite.md) merges the raw listings, so any other key that rclone skips fails it.

**Cost:** the migration needs the `photostore` program and a directory for its record.

## Test

`TestMigrationCopiesWhatRcloneOverlooks` in `test/s3api`.
