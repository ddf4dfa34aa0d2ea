# drop-lost took a replaced disk for an empty one

**Found by.** The independent test of the operator's commands.

**Symptom.** All disks were replaced, and one old disk ran again but had not registered. `object drop-lost` removed its 30 objects without `--force`.

**Cause.** The search left replaced disks out of those that did not answer. Outside a restore, a disk that returns deletes the blobs of the removed
versions.

**Fix.** The command refuses and names the replaced disks. The leader forgets a replaced disk once it is in no partition, so only those that may still
matter count.

**Cost.** After the loss of all N disks the command needs `--force`. `--dry-run` still lists the versions without it.

**Tests.** `TestDropLostNeedsForceWhileAReplacedDiskMayHoldTheObjects` in test/salvage.
