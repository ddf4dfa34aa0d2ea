package dataclient

import (
	"sync"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// A run ends at 1/runSizeDivisor of the largest recent blob, so the disks' bytes and queues vary
	// little more than that blob alone makes them. Blobs of one size therefore form no runs.
	runSizeDivisor  = 3
	maxRunBlobCount = 16
	// largestSizeDecay is the reciprocal of the share by which each blob lowers partitionRun.largestSize.
	largestSizeDecay = 64
)

// partitionRun sends small blobs to the same partition as the next large one. They then lie next to each other on
// the owners' disks and move together, so a repair reads them with one seek. journal/repair-speed.md has the gain.
type partitionRun struct {
	mutex sync.Mutex
	// firstID is that of the run's first blob, which was placed by the map with the given epoch.
	firstID           model.BlobID
	epoch             model.Epoch
	blobCount         int
	size, largestSize uint32
}

// getPartition returns the partition that the next blob should use, or nil if it should start a run.
func (r *partitionRun) getPartition(placementMap *ring.Map) *ring.Partition {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blobCount == 0 || r.epoch != placementMap.GetEpoch() {
		return nil
	}
	return placementMap.LocateBlob(r.firstID)
}

// addBlob returns the blob's final ID. A blob in another partition starts a new run.
func (r *partitionRun) addBlob(placementMap *ring.Map, id model.BlobID, size uint32) model.BlobID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blobCount == 0 || placementMap.LocateBlob(id) != placementMap.LocateBlob(r.firstID) {
		r.firstID, r.epoch, r.blobCount, r.size = id, placementMap.GetEpoch(), 0, 0
	}
	r.blobCount, r.size = r.blobCount+1, r.size+size
	r.largestSize = max(size, r.largestSize-r.largestSize/largestSizeDecay)
	if r.size >= r.largestSize/runSizeDivisor || r.blobCount == maxRunBlobCount {
		r.blobCount = 0
	}
	return id.JoinRun(r.firstID)
}
