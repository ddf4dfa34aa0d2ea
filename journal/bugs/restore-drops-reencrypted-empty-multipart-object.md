# A restore dropped an empty multipart object that 0.3.0 had re-encrypted

**Found by** the independent test of the operator's tools.

## How it showed

The object was in the backup and was never deleted. After `data-key reencrypt` of 0.3.0, collection and a restore, `finish-restore` dropped it.

## Cause

Its only blob was that of its completion. Below format 4 the re-encryption released that blob and stored none, so salvage had nothing to repair it from.

## Fix

During a restore, an empty multipart version from before format 4 loses its missing blob instead of being dropped, and `restore --dry-run` does not list it.

**Cost:** a delete and such a re-encryption leave the same disks, so a deleted object of this kind returns too, like every other empty object in such a backup.

## Test

`TestDryRunAndRestoreKeepAReencryptedEmptyMultipartObject` in `test/formats`, on disks that release 0.3.0 wrote. The dry run listed the object again once its own copy of the rule had been deleted with the copy back. It now shares the rule with `finish-restore`.
