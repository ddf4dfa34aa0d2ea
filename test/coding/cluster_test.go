// Package coding_test checks erasure coding from the outside: through S3 and the admin commands, on real processes.
package coding_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

const (
	photoCount = 42
	// A video has a blob that keeps its replicas for lack of others of its size, and one that joins the photos.
	videoSize = model.MaxContentSize + model.MinCodedSize
)

// codedCluster has twelve data nodes in three zones, which gives the code 7+5, and a gateway without a cache.
type codedCluster struct {
	*harness.Cluster
	t      *testing.T
	photos *harness.Bucket
	// objects are the contents that photos should have.
	objects map[string][]byte
}

func startCodedCluster(t *testing.T) *codedCluster {
	cluster := harness.StartPriorityCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 12, GatewayCount: 1, ZoneCount: 3, PartitionCount: 32,
		GCGrace: 4 * time.Second, Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	return &codedCluster{Cluster: cluster, t: t, photos: cluster.CreateBucket("photos"), objects: map[string][]byte{}}
}

func formatPhotoKey(number int) string { return fmt.Sprintf("photo-%02d", number) }

func getPhotoSize(number int) int { return model.MinCodedSize + number*100 }

// transitionObjects replaces the bucket's lifecycle rule by one that transitions the keys under prefix at once.
func (c *codedCluster) transitionObjects(prefix string) {
	_, err := c.photos.Client.PutBucketLifecycleConfiguration(c.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &c.photos.Name,
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: &prefix},
			Transitions: []types.Transition{{Days: new(int32(0)), StorageClass: types.TransitionStorageClassGlacierIr}},
		}}},
	})
	require.NoError(c.t, err)
}

func (c *codedCluster) deleteObject(key string) {
	require.NoError(c.t, c.photos.DeleteObject(c.t.Context(), key))
	delete(c.objects, key)
}

// requireObjects reads every object whole, and a range that crosses a sealed block.
func (c *codedCluster) requireObjects() {
	c.t.Helper()
	c.photos.RequireObjects(c.objects)
	for key, content := range c.objects {
		first, last := min(len(content)-1, model.BlockContentSize-10), min(len(content)-1, 3*model.BlockContentSize)
		output, err := c.photos.Client.GetObject(c.t.Context(), &s3.GetObjectInput{
			Bucket: &c.photos.Name, Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", first, last)),
		})
		require.NoError(c.t, err)
		received, err := io.ReadAll(output.Body)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(content[first:last+1], received), "the range of %s differs", key)
	}
}

func (c *codedCluster) locateObject(key string) (location fsck.Location) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.Run("object", "locate", "--json", "photos", key)), &location))
	return location
}

// waitForFragments returns once the status is SAFE, and the disks hold every copy and fragment.
func (c *codedCluster) waitForFragments() {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		status, report := c.GetStatus(), c.RunFsck("--deep")
		require.Zero(c.t, report.Dangling)
		if status.Safety != statusapi.SafetySafe || !report.IsClean() {
			return fmt.Errorf("the safety is %s, and fsck reports %+v", status.Safety, report)
		}
		return nil
	})
}

// waitForCollection returns once the disks hold no released replica and no damaged stripe.
func (c *codedCluster) waitForCollection() {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		c.Run("cold", "scan", "--wait")
		coding, result := c.GetStatus().Coding, c.TryRun("fsck", "--json")
		var report fsck.Report
		require.NoError(c.t, json.Unmarshal([]byte(result.Stdout), &report), "%+v", result)
		require.Zero(c.t, report.Dangling+report.UnderReplicated, result.Stdout)
		if coding.DamagedStripes > 0 || report.Pending+report.Orphans > 0 {
			return fmt.Errorf("the coding is %+v, and fsck reports %s", *coding, result.Stdout)
		}
		return nil
	})
}

// requireOverhead bounds the bytes of the blobs on all disks for each byte of the objects.
func (c *codedCluster) requireOverhead(limit float64) {
	c.t.Helper()
	liveBytes := 0
	for _, content := range c.objects {
		liveBytes += len(content)
	}
	c.WaitForStatus(func(status *statusapi.Status) error {
		var rawBytes int64
		for _, node := range status.DataNodes {
			rawBytes += node.BlobBytes
		}
		if overhead := float64(rawBytes) / float64(liveBytes); overhead > limit {
			return fmt.Errorf("the overhead is %.2f, expected at most %.2f", overhead, limit)
		}
		return nil
	})
}

// listZoneAndHost returns the data nodes in the zone of key's own fragment, and one more.
func (c *codedCluster) listZoneAndHost(key string) (names []string) {
	zone, others := c.locateObject(key).Blobs[0].Copies[0].Zone, []string{}
	for _, name := range c.ListNames(harness.RoleData) {
		if c.GetNode(name).Zone == zone {
			names = append(names, name)
		} else {
			others = append(others, name)
		}
	}
	return append(names, others[0])
}
