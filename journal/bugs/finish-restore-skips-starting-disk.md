# `finish-restore` skipped a late disk that had just registered

**Found by** a failure of `TestErasureCheckNamesADiskThatTheRestoredIndexLacks`.

## How it showed

Right after a late disk had become ready, `finish-restore` exited with 0 and had not searched it. The disk kept its blobs.

## Cause

A heartbeat reported the need for salvage only once the disk had saved the new lineage. The first ones of a registered node denied it.

## Fix

The heartbeat compares the saved lineage with the newest one that the process has seen, which it learns from the reply to its request to register.
That reply can be lost, so the heartbeat also names the lineage. If the leader has a later one and the disk has blobs, the leader records the need itself.

**Limits:** the command cannot see a process that has not registered.

## Test

`TestLateDiskNeedsSalvageFromItsFirstReport` in `test/salvage`.

The lost replies: `TestLateDiskWithoutARegistrationReplyNeedsSalvage` in `internal/meta/controller`.
