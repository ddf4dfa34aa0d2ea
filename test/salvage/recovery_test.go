package salvage

import (
	"encoding/json"
	"maps"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

// putUnderNewKey returns objects that only the newest data key opens.
func (c *testCluster) putUnderNewKey(keyPrefix string) map[string][]byte {
	c.rotateDataKey()
	return c.photos.PutRandomObjects(keyPrefix, 3, 70_000)
}

// TestEveryLossInTheRecoveryTable follows the rows of docs/recovery.md that the other tests of this
// package do not. Each loss directly follows a rotation of the data key.
func TestEveryLossInTheRecoveryTable(t *testing.T) {
	c := startClusterWithMembers(t, 3, 3)
	objects := map[string][]byte{}
	for _, row := range []struct {
		name           string
		loseAndRecover func(newest []byte)
	}{
		{"power", func([]byte) {
			c.KillAll()
			c.StartAll()
		}},
		{"gateway", func([]byte) {
			c.Wipe("gateway-1")
			c.Start("gateway-1")
		}},
		{"two data disks", func([]byte) {
			c.Wipe("data-1")
			c.Wipe("data-2")
			c.Start("data-1", "data-2")
			c.WaitForReadiness("data-1", "data-2")
		}},
		{"bytes of data disks", func(newest []byte) {
			c.CorruptBytes("data-2", newest[66_000:][:32])
			c.CorruptBytes("data-3", newest[100:][:32])
		}},
		{"metadata minority", func([]byte) {
			c.Wipe("meta-2")
			c.Start("meta-2")
			c.WaitForReadiness("meta-2")
		}},
		{"access keys", func([]byte) {
			c.Run("key", "revoke", c.GetLayout().AccessKeyID)
			c.useAccessKey(c.Run("key", "create", "admin", "--owner", "*", "--json"))
		}},
		{"every copy of an object", func([]byte) {
			lost := c.photos.PutRandomObject("lost", 1000)
			c.CorruptEveryCopy(lost[:32])
			_, err := c.photos.GetObject(t.Context(), "lost")
			require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err))
			require.Equal(t, 1, c.RunFsck("--deep").Dangling)
			require.NoError(t, c.photos.DeleteObject(t.Context(), "lost"))
		}},
	} {
		t.Log("lost:", row.name)
		maps.Copy(objects, c.putUnderNewKey(row.name))
		row.loseAndRecover(objects[row.name+"0"])
		c.WaitForReadiness("gateway-1")
		c.WaitForCleanFsck("--deep")
		c.WaitUntilSettled()
		c.photos.RequireObjects(objects)
		c.Run("data-key", "sync")
	}
}

func TestOverwrittenObjectIsReadUnderItsOlderKey(t *testing.T) {
	c := startCluster(t, 3)
	_, err := c.photos.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &c.photos.Name, VersioningConfiguration: &types.VersioningConfiguration{
			Status: types.BucketVersioningStatusEnabled,
		},
	})
	require.NoError(t, err)
	original := c.putUnderNewKey("photo")
	c.putUnderNewKey("photo")
	head, err := c.photos.Client.HeadObject(t.Context(), &s3.HeadObjectInput{
		Bucket: &c.photos.Name, Key: new("photo0"),
	})
	require.NoError(t, err)
	_, err = c.photos.Client.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket: &c.photos.Name, Key: new("photo0"), VersionId: head.VersionId,
	})
	require.NoError(t, err)
	c.photos.RequireObject("photo0", original["photo0"])
}

// useAccessKey makes later S3 clients use the key in the JSON output of a command.
func (c *testCluster) useAccessKey(output string) {
	var key struct {
		ID     string `json:"access_key_id"`
		Secret string `json:"secret_access_key"`
	}
	require.NoError(c.t, json.Unmarshal([]byte(output), &key))
	require.NoError(c.t, c.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.AccessKeyID, layout.SecretAccessKey = key.ID, key.Secret
		return nil
	}))
	c.photos = c.openBucket(c.photos.Name)
}
