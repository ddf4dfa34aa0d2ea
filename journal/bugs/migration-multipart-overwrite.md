# The documented migration kept the old bytes of a multipart object

**Found by** the recreation of public reports about other stores.

## How it showed

An object of two parts was overwritten with the same size between the copy and the switch. The target kept the old bytes, and every command exited with 0.

## Cause

A multipart ETag is no MD5, so `rclone sync --checksum` and `rclone check` compared only the sizes.

## Fix

`photostore check-migration` reads both stores through the S3 API, and compares the raw keys, the bytes, the content headers and the metadata.
It remembers equal objects by their listed entries, so the last pass reads only what has changed. The manual copies again what it reports.

**Cost:** the migration needs the `photostore` program and a directory for its record.

## Rejected

`rclone check --download` in the last pass reads both stores in full while the writes are stopped. Selecting by the time of the last change is unsafe,
because a store may date a multipart object from the start of its upload.

## Test

`TestMigrationCopiesWhatRcloneOverlooks` in `test/s3api`.
