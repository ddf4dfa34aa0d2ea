package deletions

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

// moveObject repeats each request until it succeeds.
func moveObject(t *testing.T, from, to *harness.Bucket, key, newKey string, class types.StorageClass) {
	harness.WaitUntil(t, func() error {
		_, err := to.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: &to.Name, Key: &newKey, CopySource: new(from.Name + "/" + key), StorageClass: class,
		})
		return err
	})
	harness.WaitUntil(t, func() error { return from.DeleteObject(t.Context(), key) })
}

// waitForDataHolders waits until the holders on the data disks are expected. The default erasure interval keeps the
// metadata nodes among the holders, and makes no copy due by itself.
func waitForDataHolders(t *testing.T, c *harness.Cluster, before time.Time, expected ...string) {
	t.Helper()
	ignored := []string{"recovery_log:"}
	for _, name := range c.ListNames(harness.RoleMeta) {
		ignored = append(ignored, "metadata_node:"+name)
	}
	harness.WaitUntil(t, func() error {
		holders := slices.DeleteFunc(c.ListErasureHolders(before),
			func(holder string) bool { return slices.Contains(ignored, holder) })
		if !slices.Equal(holders, expected) {
			return fmt.Errorf("the holders are %q, expected %q", holders, expected)
		}
		return nil
	})
}

// findLabels searches the data disks without decryption, which would also find the key in the recovery log.
func findLabels(c *harness.Cluster, key string) (locations []harness.Location) {
	for _, name := range c.ListNames(harness.RoleData) {
		locations = append(locations, c.FindStoredBytes(name, []byte(key))...)
	}
	return locations
}

func TestFormerKeysOfMovedAndCodedObjectsAreErased(t *testing.T) {
	t.Parallel()
	const formerPrefix = "Vb9Lm4RtYQz7kX2w"
	c := harness.StartCluster(t, harness.Options{
		DataNodeCount: 7, GatewayCount: 2, PartitionCount: 16, GCGrace: gcGrace,
	})
	photos, albums := c.CreateBucket("photos"), c.CreateBucket("albums")
	uploaded := photos.PutRandomObjects(formerPrefix, 20, model.MinCodedSize)
	uploaded[formerPrefix+"video"] = photos.PutRandomObject(formerPrefix+"video", model.MaxContentSize+1)
	moved := map[string][]byte{}
	for number, key := range slices.Sorted(maps.Keys(uploaded)) {
		newKey, class := fmt.Sprint("moved-", number), types.StorageClassStandardIa
		if number >= 15 {
			class = types.StorageClassStandard
		}
		moveObject(t, photos, albums, key, newKey, class)
		moved[newKey] = uploaded[key]
	}
	movedAt := markTime()
	c.Run("cold", "scan", "--wait")
	require.Positive(t, c.GetStatus().Coding.Stripes)
	albums.RequireObjects(moved)
	c.WaitForCleanFsck("--deep")

	c.Run("background", "pause")
	waitForDataHolders(t, c, movedAt, "copy:")
	require.NotEmpty(t, findLabels(c, formerPrefix))
	c.Run("background", "resume")
	leader := c.GetStatus().Leader
	c.Kill(leader, "gateway-2")
	c.Start(leader, "gateway-2")
	for _, stage := range []string{"copy:", "grace_period:", "stripe:"} {
		harness.WaitUntil(t, func() error {
			if slices.Contains(c.ListErasureHolders(movedAt), stage) {
				return fmt.Errorf("%q is still a holder", stage)
			}
			return nil
		})
	}
	waitForDataHolders(t, c, movedAt)
	require.Empty(t, findLabels(c, formerPrefix))
	albums.RequireObjects(moved)
	c.WaitForCleanFsck("--deep")
}
