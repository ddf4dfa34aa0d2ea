# Failed SSDs stopped the recovery log of a small cluster

**Symptom.** `TestHistoryUnderLogDirectoryBacklog` failed with seed 801. One of five data nodes was retiring, which left four log nodes with a write quorum of three. The SSDs of two of them
then failed while the nodes ran. Reads and writes were refused for the two minutes that the test waited. One SSD that all nodes share did the same to a cluster of any size.

**Cause.** The log leaves a set without a write quorum only if the silent nodes are dead, or have another tail file. A node whose SSD has failed was neither: it sent heartbeats, and kept the ID of its file.

**Fix.** The node continues its tail on the data disk. [The tail file](../tail-file.md#when-the-ssd-fails) has the design and the options that lost.

**Found on the way.** The first cluster test restored right after the status said `recoverable`, and met a gap. The leader polls the tail files for dropped frames four times a second, and the status
had used the answer from before the move. The heartbeat that shows a file as working now also says which frames it lacks.

**Tests.** The tests of `evacuation_test.go` in `internal/data/logtail` and of `tail_evacuation_test.go` in `internal/data/datanode`, `TestClusterServesAfterTheSSDOfAllNodesFailsAndAfterItReturns` in `test/disks`,
`TestHistoryUnderSharedLogDirectoryFaults` in `test/faults`, and the disasters `failed-ssds` and `faults-with-ssds` of the simulation.
