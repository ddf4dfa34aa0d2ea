package salvage

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// IsNeeded reports whether a disk may hold unsalvaged uploads that a restored index lacks.
func IsNeeded(status *statusapi.Status) bool {
	return status.Settings.NeedsSalvage ||
		slices.ContainsFunc(status.DataNodes, func(node statusapi.DataNodeStatus) bool { return node.NeedsSalvage })
}

// HasSearched reports whether the run has listed the whole disk of node.
func (r *Report) HasSearched(node statusapi.DataNodeStatus) bool {
	return r.searchedNodes[node.ID] != nil
}

// AllowCollection lets the nodes that the run has searched delete blobs again. Any other node keeps
// all of its blobs until a later run has searched it.
func (r *Report) AllowCollection(ctx context.Context, transport *rpc.Client) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, node := range r.searchedNodes {
		calls.Go(func() error {
			request := &wire.ReportSalvageRequest{DiskID: node.Disk, Lineage: r.Lineage}
			if _, err := wire.MethodReportSalvage.Call(ctx, transport, node.Address, request); err != nil {
				return fmt.Errorf("allow collection on data node %s: %w", node.Name, err)
			}
			return nil
		})
	}
	return calls.Wait()
}
