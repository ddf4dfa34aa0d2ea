# `finish-restore` skipped a late disk that had just registered

**Found by** a failure of `TestErasureCheckNamesADiskThatTheRestoredIndexLacks`.

## How it showed

Right after a late disk had become ready, `finish-restore` exited with 0 and had not searched it. The disk kept its blobs.

## Cause

A heartbeat reported the need for salvage only once the disk had saved the new lineage. The first ones of a registered node denied it.

## Fix

The heartbeat compares the saved lineage with the newest one that the process has seen, which it learns from the reply to its request to register.

**Limits:** the command cannot see a process that has not registered. If every reply before the registration is lost, one heartbeat still denies the need.

## Test

`TestLateDiskNeedsSalvageFromItsFirstReport` in `test/salvage`.

The lost replies: `TestKnownBugLateDiskWithoutARegistrationReplyReportsNoSalvage` in `internal/meta/controller`.
