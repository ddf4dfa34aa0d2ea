package dataclient

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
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
