# Segments filled small disks for good

**Found by** an independent test of the system's limits.

**Symptom.** After deletes of 200 MB of absent keys, a store without any object and with disks of 150 MiB refused every upload.

**Cause.** Only a checkpoint releases segments. None was due before 256 MiB of them, and none was written without a writable partition.

**Fix.** A checkpoint is also due when the segments take 1/128 of the capacity. Segments and small checkpoints go to [a reserve of full disks](../log-backpressure.md#full-disks).

**Cost.** Clusters with less than 32 GiB for each replica write more checkpoints. The recovery log may exceed `--capacity` by the reserve.

**Tests.** `TestFullClusterTakesMoreDeletesThanItsTailFilesHold` in `test/restore`, `TestFullDiskKeepsAReserveForTheRecoveryLog` in `internal/data/blobstore`,
and `TestSendsABlobOfTheRecoveryLogToFullDisks` in `internal/gateway/dataclient`.
