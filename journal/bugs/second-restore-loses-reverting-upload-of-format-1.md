# A second restore lost an upload of 0.1.0 that had the content of an older version

**Found by** the independent test of the fixes.

## How it showed

A backup had versions B and A, and release 0.1.0 then stored B again. The first restore made B current. After collection, a second one left A current and salvaged nothing.

## Cause

The first restore's copy has no time, so salvage took it for a copy of the backup's B.

## Fix

A copy whose recorded generation follows the backup's matches none of the backup's versions. It can still repair one that has lost its blobs.

## Test

`TestCopyOfALaterUnsealedUploadIsNoVersionOfTheBackup` in `internal/ops/salvage`.
