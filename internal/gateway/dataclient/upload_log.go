package dataclient

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// maxLogSpaceWait is how long a write may wait in a full upload log before it counts as late.
	maxLogSpaceWait = time.Second
	// fullLogPenalty is how long other owners are preferred after a report of a full log. An empty log would leave
	// that node's disk idle while the others fill.
	fullLogPenalty = 100 * time.Millisecond
)

// mayUseUploadLog reports whether an owner may keep its replica of blob on an SSD at first. The nodes of a host
// share their SSD, whose loss must take one replica at most (P1). The segments and checkpoints of the recovery log
// must outlive every log directory, which holds its frames.
func mayUseUploadLog(placementMap *ring.Map, blob model.BlobID, owner model.NodeID) bool {
	host := placementMap.GetDomainPath(owner)[ring.LevelHost]
	return !blob.IsOfRecoveryLog() && !slices.ContainsFunc(placementMap.LocateBlob(blob).Owners,
		func(other ring.Owner) bool {
			return other.Node != owner && placementMap.GetDomainPath(other.Node)[ring.LevelHost] == host
		})
}

// RecordFullLog takes wire.PutBlobResponse.HasFullLog, and precedes WritePlan.RecordOutcome.
func (c WriteCall) RecordFullLog(now time.Duration) { c.call.health.fullLogAt.Store(int64(now)) }

// hadFullLog reports whether the node has reported a full upload log within period before now.
func (h *nodeHealth) hadFullLog(now, period time.Duration) bool {
	reportedAt := time.Duration(h.fullLogAt.Load())
	return reportedAt != 0 && now-reportedAt < period
}

// mayWaitForLogSpace reports whether a full upload log explains the latency of a write. Its node then answers in
// bursts, after each fsync of its disk. A hedge would give the disks further copies to write, just when they are the
// bottleneck. journal/full-upload-log.md has the measurements.
func (c *nodeCall) mayWaitForLogSpace(now time.Duration) bool {
	return now-c.startedAt < maxLogSpaceWait && c.health.hadFullLog(c.startedAt, maxLogSpaceWait)
}
