# A stale disk revived objects of release 0.1.0 that were deleted before the backup

**Found by.** The second independent test of the operator's tools.

**Symptom.** A node was down for longer than the deletion log lasts. After the restore of a later backup, 19 of 40 deleted objects existed again.

**Cause.** Every guard of salvage needed a descriptor or a time, and a blob of format 1 has neither.

**Fix.** The guards use the generation in the blob's ID. An upload below the backup's floor is `older`, and one with too few copies is `incomplete`.
It is still salvaged, because the blob does not name its lineage.

**Cost.** An acknowledged upload of format 1 that has lost two copies needs `copy-back --keys`, like a sealed one.

**Test.** `TestUnsealedUploadThatMayPrecedeADeleteIsSuperseded` in internal/ops/salvage.
