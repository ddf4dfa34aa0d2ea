package logchain

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// Assessment is what the data nodes have answered to the calls by which a Reader finds the parts of the log.
type Assessment struct {
	// IsRecoverable means that a restore would succeed now.
	IsRecoverable bool
	// HasGap means that it no longer would, because the log has lost a part.
	HasGap bool
	// LacksCopies means that an entry after the newest segment is on no write quorum of working log nodes.
	LacksCopies bool
}

// Assess does not wait for a data node. It uses the last audits of the frames and the blobs.
func (k *Keeper) Assess() Assessment {
	chain, frames, blobs, namedEnd := k.Index.GetRecoveryChain(), k.frames.Load(), k.assessBlobs(), k.getNamedEnd()
	logNodes, _ := k.Index.GetLogNodes()
	// The frames begin only at the entry that names the first log nodes.
	precedesFrames := len(logNodes.Former.Nodes) == 0 &&
		(logNodes.ChangedAt == 0 || chain.Newest.Last.Index < uint64(logNodes.ChangedAt))
	if chain.RecoverableFrom == 0 || precedesFrames || blobs == blobLost ||
		(frames != nil && frames.lostIndex > namedEnd) {
		return Assessment{HasGap: chain.Linked.ID != 0}
	} else if frames == nil {
		return Assessment{}
	}
	neededEnd := max(chain.RecoverableFrom, uint64(logNodes.GetEarliestIndex()), frames.missingIndex)
	return Assessment{
		IsRecoverable: namedEnd >= neededEnd && blobs < blobUnreadable && k.canVerifyEnd() &&
			hasSealQuorums(logNodes.ListChangesFrom(model.LogIndex(namedEnd)), k.SelectWorkingLogNodes()),
		LacksCopies: frames.underReplicatedIndex > namedEnd && !frames.hasSilentNodes,
	}
}

// canVerifyEnd reports whether a restore would do without the data nodes that are down.
func (k *Keeper) canVerifyEnd() bool {
	placementMap, upDisks := k.Index.GetMap(), map[model.DiskID]bool{}
	for node := range placementMap.Nodes() {
		upDisks[node.Disk] = !node.Health.IsDown && node.State != ring.NodeReplaced
	}
	return ListDoubtfulNodes(placementMap, func(disk model.DiskID) bool { return upDisks[disk] }) == nil
}
