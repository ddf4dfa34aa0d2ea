# A repeated upload of 0.1.0 erased an object's attributes in a restore

**Found by** the independent test of the fixes.

## How it showed

Release 0.1.0 acknowledged the same PUT before and after a backup. After the restore, the object lacked its content type, metadata and public ACL.

## Cause

[The fix for overwrites of format 1](overwrite-of-format-1-stays-as-older.md) returned every upload with the content of the newest version. Such a blob has no attributes.

## Fix

The upload returns only if that version has lost a blob, or if another upload of format 1 would otherwise become current. In those two cases it lacks its attributes,
like every upload of that format.

The first version overlooked that the other upload can be on a late disk, where it became current: 25 and 40 of 1,500 keys were wrong. The upload now also returns while a disk
is unsearched (`TestRepeatedUnsealedUploadReturnsWhileADiskIsUnsearched`). **Open**, without a test of its own: if `finish-restore --force` drops the backup's version, its repetition stays `older`.

## Test

`TestRestoreKeepsAVersionDespiteARepeatedUploadOrAPartOfFormat1` in `test/upgrade`.
