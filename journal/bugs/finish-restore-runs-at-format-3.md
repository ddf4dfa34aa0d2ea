# `finish-restore` did not wait for format 4

**Found by** the independent test of the operator's tools.

## How it showed

A backup of 0.3.0 was restored twice after the upgrade. The second restore lost an empty object that the first had returned.

## Cause

The command waited only for format 3, which the backup had. That format stores no blob for the copy of an empty object, and collection then removed the original.

## Fix

`finish-restore`, `copy-back` and `salvage`, which did not wait at all, wait for the newest format. That alone would have extended
[the wait for a removed node](removed-node-blocks-restore-of-old-backup.md) to these backups, so both were fixed together.

**Cost:** up to 10 s after the restore of a backup of 0.3.0. The commands also wait while a process of an earlier release runs, or a metadata node is down.
The independent test of the fixes met that wait in a restore during a rolling upgrade. The command states the condition, but neither it nor `status` names
the old processes; the log of the leader does. The wait stays, because the loss was worse.
The missing name is **open** (`TestKnownBugFinishRestoreWaitsWithoutNamingTheOldProcess`).
`copy-back --dry-run` writes nothing, and again waits only for format 3 (`TestCopyBackDryRunDoesNotWaitForTheUpgrade`).

## Test

`TestSalvageOfAnOldBackupStoresTheBlobOfAnEmptyObjectWhileANodeIsDown` in `test/upgrade`.
