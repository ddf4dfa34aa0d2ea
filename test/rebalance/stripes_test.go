package rebalance_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// codedCluster has one bucket, all of whose objects are to be in stripes.
type codedCluster struct {
	*harness.Cluster
	t       *testing.T
	client  *metaclient.Client
	bucket  *harness.Bucket
	objects map[string][]byte
}

func (c *codedCluster) listBlobs() (blobs []model.BlobRef) {
	result, _, err := c.client.Query(c.t.Context(),
		indexquery.Query{Manifests: &indexquery.ManifestsQuery{Limit: 1000}})
	require.NoError(c.t, err)
	for _, manifest := range result.Manifests.Manifests {
		blobs = append(blobs, manifest.Blobs...)
	}
	return blobs
}

// checkFragments returns nil if every blob has a stripe without a deleted member, the slots' owners have verified
// all their fragments, and the disks hold nothing else.
func (c *codedCluster) checkFragments() error {
	ctx, blobs := c.t.Context(), c.listBlobs()
	flush, err := metaclient.CallLeader(ctx, c.client, wire.MethodFlushCoding, &rpc.Empty{})
	if err != nil || !flush.IsDrained {
		return fmt.Errorf("the coding queue is %+v: %w", flush, err)
	}
	var query indexquery.Query
	for _, blob := range blobs {
		query.Stripes = append(query.Stripes, blob.ID)
	}
	result, _, err := c.client.Query(ctx, query)
	require.NoError(c.t, err)
	placementMap, err := c.client.RefreshMap(ctx)
	require.NoError(c.t, err)
	fragmentsByOwner, isListed, memberCount := map[model.NodeID][]model.BlobRef{}, map[model.BlobID]bool{}, 0
	for index, stripe := range result.Stripes {
		if stripe == nil {
			return fmt.Errorf("blob %s has no stripe", blobs[index].ID)
		}
		if !isListed[stripe.ID] {
			isListed[stripe.ID], memberCount = true, memberCount+len(stripe.Members)
			for fragment := range stripe.Fragments() {
				owner := placementMap.LocateBlob(fragment.ID).Owners[0].Node
				fragmentsByOwner[owner] = append(fragmentsByOwner[owner], fragment)
			}
		}
	}
	status := c.GetStatus()
	if memberCount != len(blobs) || status.Safety != statusapi.SafetySafe || !status.IsSettled {
		return fmt.Errorf("the stripes of %d blobs have %d members, the safety is %s, and the movement is %+v",
			len(blobs), memberCount, status.Safety, status.Movement)
	}
	for _, node := range status.DataNodes {
		expected := fragmentsByOwner[node.ID]
		if node.State == "up" && node.BlobCount != int64(len(expected)) {
			return fmt.Errorf("%s has %d blobs, expected %d", node.Name, node.BlobCount, len(expected))
		}
		for len(expected) > 0 {
			request := &wire.CheckCopiesRequest{DiskID: placementMap.GetNode(node.ID).Disk, Blobs: expected, Deep: true}
			response, err := wire.MethodCheckCopies.Call(ctx, c.client.GetTransport(), node.Address, request)
			if err != nil || slices.Max(response.States) != wire.CopyPresent ||
				slices.Min(response.States) != wire.CopyPresent {
				return fmt.Errorf("the fragments on %s are %v: %w", node.Name, response, err)
			}
			expected = expected[len(response.States):]
		}
	}
	return nil
}

func (c *codedCluster) requireCodedObjects(maxOverhead float64) {
	c.t.Helper()
	harness.WaitUntil(c.t, c.checkFragments)
	var liveBytes, rawBytes int64
	for _, content := range c.objects {
		liveBytes += int64(len(content))
	}
	for _, node := range c.GetStatus().DataNodes {
		if node.State == "up" {
			rawBytes += node.BlobBytes
		}
	}
	require.Less(c.t, float64(rawBytes)/float64(liveBytes), maxOverhead)
}

func TestStripesFollowZonesRepairsAndMoves(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 12, GatewayCount: 1, PartitionCount: 32, GCGrace: 4 * time.Second,
	})
	c := &codedCluster{
		Cluster: cluster, t: t, client: cluster.ConnectMetadata(), bucket: cluster.CreateBucket("photos"),
		objects: map[string][]byte{},
	}
	for number := range 56 {
		key := fmt.Sprint("photo-", number)
		c.objects[key] = c.bucket.PutRandomObject(key, model.MinCodedSize+number*50)
	}
	_, err := c.client.Commit(t.Context(),
		indexcmd.Command{Maintenance: &indexcmd.Maintenance{QueueBlobs: c.listBlobs()}})
	require.NoError(t, err)
	c.requireCodedObjects(1.6)
	require.Equal(t, "7+3", c.GetStatus().Coding.Code)

	// In three zones that code would not survive a zone, so the stripes are rewritten.
	names := c.ListNames(harness.RoleData)
	c.Terminate(names...)
	for index, name := range names {
		c.SetArguments(name, "--zone="+"abc"[index%3:][:1])
	}
	c.Start(names...)
	c.WaitForStatus(func(status *statusapi.Status) error {
		if !status.Groups.ToleratesZoneAndHost || status.Coding.Code != "7+5" {
			return fmt.Errorf("the groups are %+v, and the coding is %+v", status.Groups, status.Coding)
		}
		return nil
	})
	c.requireCodedObjects(1.9)

	// Five disks return empty: those of a zone, and one more.
	lostNames := []string{"data-1", "data-4", "data-7", "data-10", "data-2"}
	c.Kill(lostNames...)
	for _, name := range lostNames {
		c.Wipe(name)
	}
	c.Start(lostNames...)
	c.requireCodedObjects(1.9)

	c.SetArguments("data-13", "--zone=a")
	c.AddNodes(harness.RoleData, 1)
	c.Run("node", "retire", "--wait", "data-1")
	c.requireCodedObjects(1.9)
	require.Contains(t, c.Run("status"), "7+5; about 100% of the objects")
}
