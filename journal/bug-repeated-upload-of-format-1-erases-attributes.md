# A repeated upload of 0.1.0 erased an object's attributes in a restore

**Found by** the independent test of the fixes.

## How it showed

Release 0.1.0 acknowledged the same PUT before and after a backup. After the restore, the object lacked its content type, metadata and public ACL.

## Cause

[The fix for overwrites of format 1](bug-overwrite-of-format-1-stays-as-older.md) returned every upload with the content of the newest version. Such a blob has no attributes.

## Fix

The upload returns only if that version has lost a blob, or if another upload of format 1 would otherwise become current. In those two cases it lacks its attributes,
like every upload of that format.

## Test

`TestRestoreKeepsAVersionDespiteARepeatedUploadOrAPartOfFormat1` in `test/upgrade`.
