package harness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

const (
	copyCheckTimeout = 10 * time.Second
	manifestPageSize = 1000
)

// StoredBlob is a blob of an object version, and the data nodes that say that their disks hold it.
type StoredBlob struct {
	model.BlobRef
	Key     string
	Holders []*ring.Node
}

// Inspector compares what the status says with what the disks hold. It uses neither the
// controller's counts nor the map's owners: it asks every data node about every blob.
type Inspector struct {
	cluster *Cluster
	client  *metaclient.Client
	// SafeCount is the number of SAFE statuses that were compared with the disks.
	SafeCount int
}

// NewInspector returns an inspector that lasts until the test ends.
func (c *Cluster) NewInspector() *Inspector {
	return &Inspector{cluster: c, client: c.ConnectMetadata()}
}

func (i *Inspector) listBlobs(ctx context.Context) (blobs []StoredBlob, err error) {
	query := indexquery.ManifestsQuery{Limit: manifestPageSize}
	for {
		result, _, err := i.client.Query(ctx, indexquery.Query{Manifests: &query})
		if err != nil {
			return nil, err
		}
		for _, manifest := range result.Manifests.Manifests {
			for _, blob := range manifest.Blobs {
				blobs = append(blobs, StoredBlob{BlobRef: blob, Key: manifest.Key})
			}
		}
		query.Cursor = result.Manifests.Next
		if len(query.Cursor) == 0 {
			return blobs, nil
		}
	}
}

// FindHolders replaces the holders of the blobs by those of nodes that have a copy now.
func (i *Inspector) FindHolders(ctx context.Context, blobs []StoredBlob, nodes []*ring.Node) error {
	refs := make([]model.BlobRef, len(blobs))
	for index := range blobs {
		refs[index], blobs[index].Holders = blobs[index].BlobRef, nil
	}
	for _, node := range nodes {
		for index := 0; index < len(blobs); {
			request := &wire.CheckCopiesRequest{
				DiskID: node.Disk, Blobs: refs[index:min(len(refs), index+wire.MaxAuditCount)],
			}
			response, err := wire.MethodCheckCopies.Call(ctx, i.client.GetTransport(), node.Address, request)
			if err != nil {
				return fmt.Errorf("check the copies on %s: %w", node.Name, err)
			}
			for _, state := range response.States {
				if state == wire.CopyPresent {
					blobs[index].Holders = append(blobs[index].Holders, node)
				}
				index++
			}
		}
	}
	return nil
}

// LocateBlobs returns the blobs of all versions with their holders among the nodes that are not down.
func (i *Inspector) LocateBlobs() ([]StoredBlob, error) {
	ctx, cancel := context.WithTimeout(i.cluster.t.Context(), copyCheckTimeout)
	defer cancel()
	placementMap, err := i.client.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	blobs, err := i.listBlobs(ctx)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Collect(placementMap.Nodes()), func(node *ring.Node) bool {
		return node.Health.IsDown
	})
	if err := i.FindHolders(ctx, blobs, nodes); err != nil {
		return nil, err
	}
	// The blobs of a version that was deleted meanwhile may have been collected.
	remaining, err := i.listBlobs(ctx)
	isRemaining := map[model.BlobID]bool{}
	for _, blob := range remaining {
		isRemaining[blob.ID] = true
	}
	return slices.DeleteFunc(blobs, func(blob StoredBlob) bool { return !isRemaining[blob.ID] }), err
}

// CheckStatus returns the status. If that says SAFE, it requires that the disks hold N copies of
// every blob, in as many of the stated failure domains as possible. It draws no conclusion if the map
// changed meanwhile or a node did not answer.
//
// A node whose disk was replaced must have become ready before the call.
func (i *Inspector) CheckStatus() *statusapi.Status {
	i.cluster.t.Helper()
	status := i.cluster.GetStatus()
	if status.Safety != statusapi.SafetySafe {
		return status
	}
	blobs, err := i.LocateBlobs()
	if err != nil {
		return status
	}
	later, err := metaclient.CallLeader(i.cluster.t.Context(), i.client, wire.MethodGetStatus, &rpc.Empty{})
	if err != nil || later.Safety != statusapi.SafetySafe || later.Epoch != status.Epoch {
		return status
	}
	i.SafeCount++
	for _, blob := range blobs {
		var names []string
		domains := map[string]bool{}
		for _, holder := range blob.Holders {
			names = append(names, holder.Name)
			domains[getFailureDomain(holder, status.Spread.FailureDomain)] = true
		}
		isSpread := len(domains) >= min(status.ReplicaCount, status.Spread.FailureDomainCount)
		require.True(i.cluster.t, len(names) >= status.ReplicaCount && isSpread,
			"the status says SAFE with the spread %+v, but the copies of %s are on %v", status.Spread, blob.Key, names)
	}
	return status
}

// WaitForStatus is Cluster.WaitForStatus with CheckStatus for each poll.
func (i *Inspector) WaitForStatus(check func(*statusapi.Status) error) {
	i.cluster.t.Helper()
	WaitUntil(i.cluster.t, func() error { return check(i.CheckStatus()) })
}

// WaitUntilSafe returns once a SAFE status has been compared with the disks.
func (i *Inspector) WaitUntilSafe() {
	i.cluster.t.Helper()
	previousCount := i.SafeCount
	i.WaitForStatus(func(status *statusapi.Status) error {
		if i.SafeCount == previousCount {
			return fmt.Errorf("the safety is %s, expected it to stay %s: %+v",
				status.Safety, statusapi.SafetySafe, status.Advice)
		}
		return nil
	})
}

// getFailureDomain returns the name of the node's failure domain of the kind that a status states.
func getFailureDomain(node *ring.Node, kind string) string {
	switch {
	case kind == "zone":
		return "zone " + node.Zone
	case kind == "rack" && node.Rack != "":
		return "rack " + node.Zone + "/" + node.Rack
	case kind == "rack" || kind == "host":
		return "host " + node.Host
	}
	return fmt.Sprint("node ", node.ID)
}
