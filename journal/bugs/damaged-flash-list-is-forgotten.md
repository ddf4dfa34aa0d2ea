# `check-erased` passed a node whose former flash directory held deleted bytes

**Found by** reading the code, and then reproduced on a cluster.

**How it showed.** A node started with a damaged `.flash-directories` and another `--flash-dir`. After all objects were deleted, the check did not name it, and the former directory still had their bytes.

**Cause.** The damage was reported once, and the start consumed that report as a warning. A directory was also listed only after the cache had started and the former ones were erased,
so a failed write or a hung former flash left it unlisted.

**Fix.** The node keeps a copy of the damaged list, and every erasure fails until the operator has removed it. The cache starts only once its directory is durably listed.

**Cost.** A node that cannot write a new `--flash-dir` to its disk runs without the cache until its next start. The status says so.

**Tests.** `TestErasureCheckFailsAfterTheListOfFlashDirectoriesWasDamaged` in `test/disks`, and `flash_erasure_test.go` in `internal/data/datanode`.
