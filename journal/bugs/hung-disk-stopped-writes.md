# One hung disk stopped all writes

**Found by** the independent test of the data plane.

**Symptom.** The disk of the only node of one of three racks was frozen. Every PUT got 503 for two minutes, with four healthy nodes and the status `SAFE`.

**Cause.** A hung disk reported only `slow`, and a partition with a slow owner counts as writable, so no substitute was assigned.

**Fix.** A node whose disk has completed nothing for 8 s reports that, and is down until the disk answers. Substitutes, the status and the repair delay then work as for a stopped node.

**Cost.** Such writes still fail for the first 9 s. A stall of 8 s now counts as an outage of the node.

**Test.** `TestSubstitutesTakeTheWritesOfAHungDisk` in `internal/meta/controller`, and `TestDiskIsHungOnlyWhileItCompletesNothing` in `internal/data/datanode`.
