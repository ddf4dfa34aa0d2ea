# `check-erased` forgot an unregistered disk

**Found by** a review of [the first fix](check-erased-misses-unknown-disk.md).

## How it showed

A disk that joined after the backup stayed down. The check no longer named it after a second restore, or after a new node had taken its ID and had been forgotten.

## Cause

A restore or an adoption reuses node IDs, and the check compared the IDs of different lineages. The disks remembered only the last lost map, and the check took every forgotten ID for one of the backup.

## Fix

An ID identifies a disk only together with its lineage. Each disk keeps its own and the highest ID of each of its last 16 lineages. An ID that a lost lineage assigned is known only if a registered disk
had it in that lineage, or if a restore point shows that the current map has inherited it. An adoption, and a backup from before format 4, show no such thing. A disk that has dropped a 17th lineage fails the check.

**First attempt.** A disk kept only the highest ID of all lost maps. If a new node took the ID and another restore followed, the saved numbers were the same as if the disk had returned.
Without a restore point of format 4, the check also fell back on the current map, and so overlooked a forgotten ID.

**Cost:** `--wiped-unknown-disks` is also needed for a disk that joined after the backup, returned, and was then retired and forgotten. After `init --adopt`, or a backup from before format 4,
that holds for every forgotten disk of the lost index.

**Limits, from reading:** the branches of a forked log share one lineage, so the check cannot tell two disks apart that got the same ID on different branches
(`TestKnownBugErasureCheckMissesADiskWhoseIDBothBranchesAssigned`). Release 0.3.0 records no IDs on the disks.

## Test

The tests of `test/salvage/erasure_unknown_disks_test.go`, `TestErasureCheckNamesAForgottenIDAfterRestoringFormat3` in `test/upgrade`, and `internal/ops/deletionproof/unknown_disks_test.go`.
