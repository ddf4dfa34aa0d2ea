package salvage

import (
	"context"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// readFormerNumberings returns what each searched node remembers of the lost index, by its ID in the restored one.
func (s *salvager) readFormerNumberings(ctx context.Context) map[model.NodeID]wire.NodeNumbering {
	numberings := map[model.NodeID]wire.NodeNumbering{}
	s.visitNodes(func(node *ring.Node) error {
		numbering, err := callNode(ctx, s, node, wire.MethodReadFormerNumbering, &s.report.Lineage)
		if err != nil {
			numbering = &wire.NodeNumbering{} // Release 0.3.0 lacks the method. The disk has been searched.
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		numberings[node.ID] = *numbering
		return nil
	})
	return numberings
}

// countUnknownDisks counts the disks that joined after the backup and were not searched. The restored map, whose
// highest ID is maxRestoredID, has no record of them.
func countUnknownDisks(numberings map[model.NodeID]wire.NodeNumbering, maxRestoredID model.NodeID) (count int) {
	var maxFormerID model.NodeID
	isFound := map[model.NodeID]bool{}
	for _, numbering := range numberings {
		isFound[numbering.OwnID], maxFormerID = true, max(maxFormerID, numbering.MaxID)
	}
	for id := maxFormerID; id > 0; id-- {
		// A searched node that had another ID has registered since the restore.
		if _, isSearched := numberings[id]; !isFound[id] && (isSearched || id > maxRestoredID) {
			count++
		}
	}
	return count
}
