package reconcile

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// fetchBytes is the size from which a fetch ends at the next end of a run. Smaller fetches let reading,
// sending and writing overlap.
const fetchBytes = 3 << 20

// Fetch is one request to a peer.
type Fetch struct {
	Address string
	Request wire.FetchBlobsRequest

	source *fetchSource
	pulls  []*pull
}

// fetchSource is a peer, with the pulls for which no other peer is better.
type fetchSource struct {
	node  *ring.Node
	pulls []*pull
	// pendingCount is the number of its fetches in flight.
	pendingCount int
}

// fetchPlan asks one source for each pull. It binds a pull to a source only when a fetch starts, so a source
// with little idle time gets few of them. It performs no I/O.
type fetchPlan struct{ sources []*fetchSource }

// newFetchPlan requires that each pull has a source.
func newFetchPlan(pulls []*pull) *fetchPlan {
	plan, sourcesByID := &fetchPlan{}, map[model.NodeID]*fetchSource{}
	for _, p := range pulls {
		p.isRequested = false
		for _, node := range p.sources[:max(p.equalCount, 1)] {
			source := sourcesByID[node.ID]
			if source == nil {
				source = &fetchSource{node: node}
				sourcesByID[node.ID], plan.sources = source, append(plan.sources, source)
			}
			source.pulls = append(source.pulls, p)
		}
	}
	return plan
}

// startFetch returns a fetch from the source with the fewest in flight, or nil if all pulls are requested.
func (f *fetchPlan) startFetch() *Fetch {
	var best *fetchSource
	for _, source := range f.sources {
		if source.findNextPull() != nil && (best == nil || source.pendingCount < best.pendingCount) {
			best = source
		}
	}
	if best == nil {
		return nil
	}
	best.pendingCount++
	fetch := &Fetch{Address: best.node.Address, Request: wire.FetchBlobsRequest{DiskID: best.node.Disk}, source: best}
	request, totalBytes := &fetch.Request, 0
	for p := best.findNextPull(); p != nil && len(fetch.pulls) < wire.MaxFetchCount; p = best.findNextPull() {
		isComplete := totalBytes >= fetchBytes && p.ref.ID.GetRun() != request.Blobs[len(request.Blobs)-1].ID.GetRun()
		if totalBytes += int(p.ref.Size); isComplete || (totalBytes > model.MaxBlobSize && len(fetch.pulls) > 0) {
			break
		}
		p.isRequested = true
		p.removeSource(slices.IndexFunc(p.sources, func(node *ring.Node) bool { return node.ID == best.node.ID }))
		fetch.pulls, request.Blobs = append(fetch.pulls, p), append(request.Blobs, p.ref)
		request.LostCopyCount = max(request.LostCopyCount, p.lostCopyCount)
	}
	return fetch
}

// findNextPull returns nil if all of the source's pulls are requested.
func (s *fetchSource) findNextPull() *pull {
	for ; len(s.pulls) > 0; s.pulls = s.pulls[1:] {
		if !s.pulls[0].isRequested {
			return s.pulls[0]
		}
	}
	return nil
}
