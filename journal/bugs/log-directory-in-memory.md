# A log directory in memory lost acknowledged uploads

**Found by** an independent test that recreated public reports of other stores.

**Symptom.** With `--log-dir` on a `tmpfs`, the status was SAFE, and a power loss took the last uploads.

**Cause.** A sync succeeds on a `tmpfs`, and nothing looked at the file system.

**Fix.** The node refuses a log directory on a `tmpfs` or `ramfs`. It moves any files from there to its disk, runs without a log directory, and reports the cause as the failure of its upload log.
A node whose disk is in memory too keeps the directory, because it then adds no risk. The fault tests and benchmarks use that layout.

**Cost.** Such a node's uploads wait for its disk. A RAM disk with an ordinary file system, or a `tmpfs` below an overlay, is not recognized.

**Option that was rejected.** Ending the start would keep the disk's photos offline, for instance when an SSD below `/run` is not mounted.

**Test.** `TestLogDirectoryInMemoryIsRefusedUnlessTheDiskIsToo` in `internal/data/datanode`.
