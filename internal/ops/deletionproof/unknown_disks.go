package deletionproof

import (
	"cmp"
	"context"
	"fmt"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/salvage"
)

// checkUnknownDisks covers the disks that joined after the backup of a restore, and have not registered since.
// Only the other disks remember them.
func (c *checker) checkUnknownDisks(ctx context.Context, placementMap *ring.Map) ([]Holder, error) {
	state := c.index.GetState()
	if c.HasWipedUnknownDisks || state.Format < model.Format4 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.NodeTimeout)
	defer cancel()
	numberings := map[model.NodeID]wire.NodeNumbering{}
	for node := range placementMap.Nodes() {
		numbering, err := wire.MethodReadFormerNumbering.Call(ctx, c.index.GetTransport(), node.Address, &state.Lineage)
		if err != nil {
			return nil, fmt.Errorf("read the former node IDs from data node %s: %w", node.Name, err)
		}
		numberings[node.ID] = *numbering
	}
	history, settings, _, err := indexread.ReadRestores(ctx, c.index)
	if err != nil {
		return nil, err
	}
	maxRestoredID := history.GetChain(settings.InterruptedRestoreCount)[0].MaxNodeID
	count := salvage.CountUnknownDisks(numberings, cmp.Or(maxRestoredID, placementMap.GetMaxNodeID()))
	if count == 0 {
		return nil, nil
	}
	return []Holder{{KindReplacedDisk, "unregistered", fmt.Sprintf("the restored index lacks %d data disks of the "+
		"lost one, which were replaced or are down; start them and run `photostore finish-restore`, "+
		"or wipe or destroy them and give --wiped-unknown-disks", count)}}, nil
}
