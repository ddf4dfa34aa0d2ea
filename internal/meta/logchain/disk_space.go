package logchain

// A full disk takes segments up to 1/40 of its size, and checkpoints up to 1/80 (package blobstore). Only a checkpoint
// releases segments, so it must be due, and fit, before they have used that reserve.
const (
	// capacityDivisor sets the share of the data nodes' capacity at which segments make a checkpoint due.
	capacityDivisor = 128
	// minSegmentBytes keeps the smallest disks from getting a checkpoint after every segment.
	minSegmentBytes = 1 << 20
	// fullDiskSegmentBytes fits into the reserve of a disk of 40 MiB.
	fullDiskSegmentBytes = 1 << 20
	// maxReservedCheckpointBytes is half of the checkpoints' reserve on a large disk.
	maxReservedCheckpointBytes = 256 << 20
)

// computeReserveBytes returns the size of a segment or checkpoint whose copies take that share.
func (k *Keeper) computeReserveBytes() int64 {
	return k.GetCapacityBytes() / int64(k.Index.GetMap().GetReplicaCount()) / capacityDivisor
}

// limitReplayBytes lowers the bytes of segments that may follow a checkpoint of any size, if the disks are small.
func (k *Keeper) limitReplayBytes(replayBytes int64) int64 {
	if reserveBytes := k.computeReserveBytes(); reserveBytes > 0 {
		return min(replayBytes, max(reserveBytes, minSegmentBytes))
	}
	return replayBytes // No data node has reported to this leader yet.
}

// canStoreCheckpoint keeps the keeper from uploads that would fail.
func (k *Keeper) canStoreCheckpoint() bool {
	if k.hasWritablePartition() {
		return true
	}
	placementMap, diskCount := k.Index.GetMap(), int64(0)
	for node := range placementMap.Nodes() {
		if node.IsMember() {
			diskCount++
		}
	}
	maxBytes := min(max(k.computeReserveBytes(), minSegmentBytes),
		diskCount*maxReservedCheckpointBytes/int64(placementMap.GetReplicaCount()))
	return k.Index.GetRecoveryChain().Complete.SizeBytes <= maxBytes && k.hasFullPartition()
}
