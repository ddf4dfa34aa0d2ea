package fsck

import (
	"context"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

// A collection that does not advance for stallFactor times Options.CollectionTimeout counts as stalled. By default
// that equals callTimeout, because one step of it can wait for the disk as long as a call.
const stallFactor = 6

// collectorMonitor follows the garbage collection of the data nodes that hold suspects. A busy or restarted node may
// be behind by any amount of time, and a copy that its collection has yet to reach is no fault.
//
// A node's answers only prolong the wait, and never clear a suspect. The wait ends, because the target is fixed and
// a node that has reached it is not asked again.
type collectorMonitor struct {
	transport    *rpc.Client
	placementMap *ring.Map
	target       indexquery.State
	stallTimeout time.Duration
	collectors   map[model.NodeID]collector
}

type collector struct {
	progress    wire.CollectionProgress
	advancedAt  time.Time
	hasCaughtUp bool
}

func (a *audit) newCollectorMonitor(placementMap *ring.Map, target indexquery.State) *collectorMonitor {
	return &collectorMonitor{
		transport: a.index.GetTransport(), placementMap: placementMap, target: target,
		stallTimeout: stallFactor * a.options.CollectionTimeout, collectors: map[model.NodeID]collector{},
	}
}

// isAnyCatchingUp asks the nodes that hold suspects, and reports whether one is behind and has not stalled.
func (m *collectorMonitor) isAnyCatchingUp(ctx context.Context, suspects suspectSet) (isCatchingUp bool) {
	if m.stallTimeout <= 0 {
		return false
	}
	nodes := map[model.NodeID]*ring.Node{}
	for _, blob := range suspects {
		for _, id := range blob.nodes {
			if node := m.placementMap.GetNode(id); node != nil && !m.collectors[id].hasCaughtUp {
				nodes[id] = node
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for id, node := range nodes {
		progress, err := wire.MethodGetCollectionProgress.Call(ctx, m.transport, node.Address, &rpc.Empty{})
		if err != nil { // Release 0.5.0 lacks the method, and the check of the copies reports an unreachable node.
			continue
		}
		previous, isKnown := m.collectors[id]
		if isKnown && *progress == previous.progress {
			isCatchingUp = isCatchingUp || time.Since(previous.advancedAt) < m.stallTimeout
			continue
		}
		isBehind := m.isBehind(progress)
		m.collectors[id] = collector{progress: *progress, advancedAt: time.Now(), hasCaughtUp: !isBehind}
		isCatchingUp = isCatchingUp || isBehind
	}
	return isCatchingUp
}

func (m *collectorMonitor) isBehind(progress *wire.CollectionProgress) bool {
	return progress.IsEnabled && (progress.HasUnscannedPartitions ||
		progress.SweptFloor+collectionGenerations < m.target.Floor ||
		progress.DeletionCursor+collectionGenerations < m.target.Generation)
}
