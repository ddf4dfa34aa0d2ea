# A restore duplicated a re-encrypted upload of 0.1.0

**Found by** the independent test of the operator's tools.

## How it showed

An upload of 0.1.0 was re-encrypted after the upgrade. A restore before the collection of its former blob gave the key two versions with the same content.

## Cause

A re-encryption names its upload by a salt, and a blob of format 1 has none.

## Fix

Salvage leaves out an upload of format 1 if a re-encryption without a former salt has the same bytes and is of a version that the index lacks.
The re-encryption is the one that returns, because it has the attributes and the time.

## Test

`TestRestoreReturnsAReencryptedUploadOfFormat1Once` in `test/upgrade`.
