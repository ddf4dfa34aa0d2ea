package deletions

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func waitForHolders(t *testing.T, c *harness.Cluster, before time.Time, expected []string, arguments ...string) {
	harness.WaitUntil(t, func() error {
		if holders := c.ListErasureHolders(before, arguments...); !slices.Equal(holders, expected) {
			return fmt.Errorf("the holders are %q, expected %q", holders, expected)
		}
		return nil
	})
}

func TestErasureIsReportedOnlyOnceNoFileHoldsTheDeletedKey(t *testing.T) {
	t.Parallel()
	const key = "Qz7kX2wVb9Lm4RtY"
	c := harness.StartCluster(t, harness.Options{
		DataNodeCount: 4, GatewayCount: 1, PartitionCount: 16, GCGrace: gcGrace, FlashBytes: 16 << 20,
		Arguments: map[string][]string{"meta": {"--erasure-interval=1s"}},
	})
	photos, versioned, backups := c.CreateBucket("photos"), c.CreateVersionedBucket("versioned"), t.TempDir()
	keys := harness.PutNumberedObjects(t, photos, key, 20)
	versioned.PutRandomObject(key, 300_000)
	c.Run("backup", "--keep=1", backups)
	directories := []string{backups, filepath.Dir(c.Dev.GetFlashDirectory("data-1"))}
	for _, name := range c.ListNames(harness.RoleMeta, harness.RoleData) {
		directories = append(directories, c.Dev.GetNodeDirectory(name))
	}
	pattern := photos.PutRandomObject(keys[0], 20_000)[1000:][:32]
	ciphertext := string(c.ReadStoredBytes(c.FindBytes(c.ListHolders(pattern)[0], pattern)[0], len(pattern)))
	harness.WaitUntil(t, func() error {
		if len(harness.ListFilesContaining(t, ciphertext, directories[1:2]...)) == 0 {
			return errors.New("no flash cache holds the blob")
		}
		return nil
	})
	load := c.StartLoad(harness.LoadOptions{Rate: 50, Sizes: "4KB", Retries: 5})
	leader := c.GetStatus().Leader
	c.Kill(leader, "data-1")
	load.WaitForRequests(100)

	harness.DeleteKeys(t, photos, keys)
	marker, err := versioned.Client.DeleteObject(t.Context(),
		&s3.DeleteObjectInput{Bucket: &versioned.Name, Key: new(key)})
	require.NoError(t, err)
	deletedAt := markTime()
	require.Subset(t, c.ListErasureHolders(deletedAt), []string{"bucket:versioned", "backup:", "recovery_log:"})
	for _, id := range []*string{harness.ListVersions(t, versioned)[0].VersionId, marker.VersionId} {
		_, err := versioned.Client.DeleteObject(t.Context(),
			&s3.DeleteObjectInput{Bucket: &versioned.Name, Key: new(key), VersionId: id})
		require.NoError(t, err)
	}
	require.Contains(t, c.ListErasureHolders(deletedAt), "bucket:versioned", "the versions were removed after that")
	gone := "--versions-gone=" + markTime().Format(time.RFC3339Nano)
	waitForHolders(t, c, deletedAt, []string{"data_node:data-1", "metadata_node:" + leader}, gone, "--no-backups")
	require.NotEmpty(t, harness.ListFilesContaining(t, key, directories...))

	c.Start(leader, "data-1")
	waitForHolders(t, c, deletedAt, nil, gone, "--no-backups")
	require.Empty(t, harness.ListFilesContaining(t, key, directories[1:]...))
	require.Empty(t, harness.ListFilesContaining(t, ciphertext, directories...))
	require.Empty(t, c.ListHolders([]byte(key)), "no sealed segment has the key")
	require.Len(t, c.ListErasureHolders(deletedAt, gone, "--backups", backups), 1)
	c.Run("backup", "--keep=1", backups)
	require.Empty(t, c.ListErasureHolders(deletedAt, gone, "--backups", backups))
	require.Empty(t, harness.ListFilesContaining(t, key, directories...))
	load.Stop()
	load.ReadBack()
}
