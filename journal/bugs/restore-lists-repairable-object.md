# `restore --until` listed an object as without bytes that `finish-restore` repaired

**Found by.** The review of [the repair from later copies](rollback-drops-self-copy.md).

**Symptom.** `restore --until` and `restore --dry-run` printed `no bytes` for every object that had since been re-encrypted or copied onto itself. The operator chooses the time by that list.

**Cause.** The list asked only whether a disk has the version's own blobs.

**Fix.** At the first such version, the command searches the disks with the code of salvage, against the restored or the temporary index, and compares the content as the repair does.
If an upload of the key is unreadable, it lists the version as `unknown`, with the cause. That happens in a dry run without a running cluster, for a data key that is newer than the restored state.

**Cost.** One search of the disks if any version lacks its blobs, about 300 bytes in the temporary directory for each later upload, and one read of each candidate that is no re-encryption.

**Tests.** `TestRestoreDoesNotListARepairableObjectAsWithoutBytes` and `TestRestoreListsExactlyTheObjectsThatFinishRestoreDrops` in test/salvage.
