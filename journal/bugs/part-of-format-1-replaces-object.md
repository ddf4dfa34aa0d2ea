# A part of 0.1.0 replaced an object in a restore

**Found by** the independent test of the fixes.

## How it showed

A backup had an object and an unfinished multipart upload of its key. Release 0.1.0 then stored a small last part. After the restore, that part was the object.

## Cause

A blob of format 1 does not say whether it is a part.
[The fix for overwrites of format 1](overwrite-of-format-1-stays-as-older.md) let it replace a version of the backup.

## Fix

An upload of format 1 is `older` if the backup has an unfinished multipart upload of its key. **Cost:** so is a real PUT to such a key.

**Open:** a multipart upload that began after the backup and stored only one small part leaves the same blob and backup as a PUT. It becomes current.
Undoing the earlier fix was rejected, because every overwrite of that format would stay behind again.

## Test

`TestRestoreKeepsAVersionDespiteARepeatedUploadOrAPartOfFormat1` in `test/upgrade`. `TestKnownBugOnlyUnsealedPartReplacesAVersion` in `internal/ops/salvage`.
