# A brief change of IgnorePublicAcls left copies public

**Found by** the independent test of clients and connectors.

## How it showed

The setting was deleted and put again during the first copy. Eight of 1,500 copies stayed public at the destination, while the source answered 403.

## Cause

A worker used the setting of its own lookup. Only the follower of the log restarted the scan, and it sampled the setting once for each page.

## Fix

A worker whose setting differs from the stored one stores it before it writes a public object. The follower then sees the change back, and restarts the scan.

**Cost:** a brief change now causes a scan.

## Test

`TestACLSettingThatOnlyAWorkerHasReadIsCorrected` in `internal/ops/mirror`, with the change in the opposite direction.
