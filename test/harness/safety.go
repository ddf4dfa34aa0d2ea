package harness

import (
	"context"
	"fmt"
	"maps"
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
	// Stripe is set for a fragment. The fragments of its stripe stand in for a coded blob.
	Stripe *model.Stripe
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
			return i.replaceCodedBlobs(ctx, blobs)
		}
	}
}

// replaceCodedBlobs returns blobs with the fragments of each stripe in place of its members.
func (i *Inspector) replaceCodedBlobs(ctx context.Context, blobs []StoredBlob) (replaced []StoredBlob, _ error) {
	if placementMap := i.client.GetMap(); placementMap == nil || placementMap.GetGroupCount() == 0 {
		return blobs, nil
	}
	isListed := map[model.BlobID]bool{}
	for group := range slices.Chunk(blobs, indexquery.MaxStripesPerQuery) {
		var query indexquery.Query
		for _, blob := range group {
			query.Stripes = append(query.Stripes, blob.ID)
		}
		result, _, err := i.client.Query(ctx, query)
		if err != nil {
			return nil, err
		}
		for index, stripe := range result.Stripes {
			if stripe == nil {
				replaced = append(replaced, group[index])
			} else if !isListed[stripe.ID] {
				isListed[stripe.ID] = true
				for fragment := range stripe.Fragments() {
					replaced = append(replaced, StoredBlob{BlobRef: fragment, Key: group[index].Key, Stripe: stripe})
				}
			}
		}
	}
	return replaced, nil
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
	// The blobs of a version that was deleted or coded meanwhile may have been collected.
	if _, err := i.client.RefreshMap(ctx); err != nil {
		return nil, err
	}
	remaining, err := i.listBlobs(ctx)
	isRemaining := map[model.BlobID]bool{}
	for _, blob := range remaining {
		isRemaining[blob.ID] = true
	}
	return slices.DeleteFunc(blobs, func(blob StoredBlob) bool { return !isRemaining[blob.ID] }), err
}

// CheckStatus returns the status. If that says SAFE, it requires that the disks hold N copies of
// every blob, in as many of the stated failure domains as possible, and that every stripe survives the loss of any
// N - 1 nodes. It draws no conclusion if the map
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
	i.checkStripes(blobs, status.ReplicaCount)
	for _, blob := range slices.DeleteFunc(blobs, func(blob StoredBlob) bool { return blob.Stripe != nil }) {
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

func (i *Inspector) checkStripes(blobs []StoredBlob, replicaCount int) {
	i.cluster.t.Helper()
	// soleCounts has, for each stripe, the number of fragments that only one node holds, by node.
	soleCounts := map[*model.Stripe]map[model.NodeID]int{}
	for _, blob := range blobs {
		if blob.Stripe == nil {
			continue
		}
		require.NotEmpty(i.cluster.t, blob.Holders,
			"the status says SAFE, but no node has fragment %s of the stripe of %s", blob.ID, blob.Key)
		if soleCounts[blob.Stripe] == nil {
			soleCounts[blob.Stripe] = map[model.NodeID]int{}
		}
		if len(blob.Holders) == 1 {
			soleCounts[blob.Stripe][blob.Holders[0].ID]++
		}
	}
	for stripe, byNode := range soleCounts {
		counts, lostCount := slices.Sorted(maps.Values(byNode)), 0
		for _, count := range counts[max(0, len(counts)-(replicaCount-1)):] {
			lostCount += count
		}
		require.LessOrEqual(i.cluster.t, lostCount, int(stripe.Code.ParityCount),
			"the status says SAFE, but stripe %s has these counts of fragments by node: %v", stripe.ID, byNode)
	}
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
