# A read-only disk never registered

**Found by** the independent tests of the operator's work and of the recovery tools.

**Symptom.** An old disk that was mounted read-only and started at another address ran with all its blobs, and was absent from the status.
`object drop-lost` then removed the objects that only it held. After a restore, `finish-restore` did not know that such a disk needed a search.

**Cause.** The leader ignored, without an error, the registration of a process that reported a disk error. The node learned that it needed salvage
only from a checkpoint, which a failed disk cannot save.

**Fix.** Such a process registers like any other, and its next heartbeat marks it as dead. From format 4 on, `Health.HasFailedDisk` tells it from a
stopped node, so repair asks it even if it is no holder. It reports its need for salvage from memory, and offers its data keys to a salvage.

**Cost.** The node is up for one heartbeat, and writes that reach it then are repeated elsewhere. It asks for salvage again after each restart.

**Tests.** `TestFailedDiskOffersItsDataKeys` in `internal/data/datanode`,
`TestDiskWithAnErrorRegistersAsASourceAndOwnsNothing` in `internal/meta/controller`, and `TestFailedDiskNeedsSalvageAfterARestore` in `internal/data/reconcile`.
