package formats

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

func startUpgradedCluster(t *testing.T) *harness.Cluster {
	cluster := startArchivedCluster(t, "testdata/format-1.zip")
	waitForUpgrade(t, cluster)
	return cluster
}

func waitForUpgrade(t *testing.T, cluster *harness.Cluster) {
	client := cluster.ConnectMetadata()
	harness.WaitUntil(t, func() error {
		if state, err := client.RefreshState(t.Context()); err != nil || state.Format < model.Format2 {
			return fmt.Errorf("the format is %d: %w", state.Format, err)
		}
		return nil
	})
}

func TestUpgradedClusterSealsNewObjectsAndCopies(t *testing.T) {
	bucket := startUpgradedCluster(t).OpenBucket(plainBucket, "gateway-1")
	getEncryption := func(key string) types.ServerSideEncryption {
		head, err := bucket.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: &key})
		require.NoError(t, err)
		return head.ServerSideEncryption
	}
	bucket.PutRandomObject("new", 100)
	require.Equal(t, types.ServerSideEncryptionAes256, getEncryption("new"))
	require.Empty(t, getEncryption("multi-blob"))
	_, err := bucket.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: &bucket.Name, Key: new("multi-blob"),
		CopySource: new(plainBucket + "/multi-blob"), ServerSideEncryption: "AES256",
	})
	require.NoError(t, err)
	require.Equal(t, types.ServerSideEncryptionAes256, getEncryption("multi-blob"))
	bucket.RequireObject("multi-blob", generateContent("multi-blob", multiBlobSize))

	uploads, err := bucket.Client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	finishUpload(t, bucket, fullArchive, "open", uploads.Uploads[0].UploadId)
	require.Empty(t, getEncryption("open"), "its first part is not sealed")
}

// salvageWithoutBackup loses every metadata disk, and rebuilds the objects from the data disks.
func salvageWithoutBackup(t *testing.T, cluster *harness.Cluster) {
	members := cluster.ListNames(harness.RoleMeta)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	var key map[string]string
	require.NoError(t,
		json.Unmarshal([]byte(cluster.Run("init", "--json", "--adopt", cluster.GetNode("data-1").Address)), &key))
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.AccessKeyID, layout.SecretAccessKey = key["access_key_id"], key["secret_access_key"]
		return nil
	}))
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if len(status.DataNodes) < 3 || !status.IsSettled {
			return fmt.Errorf("%d data nodes have registered", len(status.DataNodes))
		}
		return nil
	})
	cluster.WaitForReadiness("gateway-1")
	cluster.Run("salvage")
	cluster.Run("collection", "on")
}

func TestFormat1RecordsAreSalvagedWithoutABackup(t *testing.T) {
	cluster := startUpgradedCluster(t)
	salvageWithoutBackup(t, cluster)

	salvaged, fragments := cluster.OpenBucket("salvaged-photos", "gateway-1"),
		cluster.OpenBucket("fragments-photos", "gateway-1")
	for _, key := range []string{"public/photo", "tagged", unicodeKey, "unflushed"} {
		salvaged.RequireObject(key, generateContent(key, fullArchive.listPlainObjects()[key]))
	}
	_, err := salvaged.GetObject(t.Context(), "multi-blob")
	require.Equal(t, "NoSuchKey", harness.GetErrorCode(err),
		"a blob of a larger object is not passed off as the object")
	listing, err := fragments.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{
		Bucket: &fragments.Name, Prefix: new("multi-blob/"),
	})
	require.NoError(t, err)
	var contents []string
	for _, fragment := range listing.Contents {
		content, err := fragments.GetObject(t.Context(), *fragment.Key)
		require.NoError(t, err)
		contents = append(contents, string(content))
	}
	require.Len(t, contents, 2)
	expected := string(generateContent("multi-blob", multiBlobSize))
	require.True(t, contents[0]+contents[1] == expected || contents[1]+contents[0] == expected)
}
