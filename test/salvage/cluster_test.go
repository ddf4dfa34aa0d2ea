// Package salvage tests, on real processes, that no loss of the index and no key operation loses an
// object that the data disks hold.
package salvage

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/salvage"
	"photostore/test/harness"
)

const minPartSize = 5 << 20

// testCluster has one gateway, without a cache.
type testCluster struct {
	*harness.Cluster
	t      *testing.T
	photos *harness.Bucket
}

func startCluster(t *testing.T, dataNodeCount int) *testCluster {
	return startClusterWithMembers(t, 1, dataNodeCount)
}

func startClusterWithMembers(t *testing.T, metaNodeCount, dataNodeCount int) *testCluster {
	return startClusterWithOptions(t, harness.Options{MetaNodeCount: metaNodeCount, DataNodeCount: dataNodeCount})
}

func startClusterWithOptions(t *testing.T, options harness.Options) *testCluster {
	t.Parallel()
	options.GatewayCount, options.PartitionCount, options.GCGrace = 1, 16, 4*time.Second
	options.Arguments = map[string][]string{"gateway": {"--cache-size=0"}}
	cluster := harness.StartCluster(t, options)
	return &testCluster{Cluster: cluster, t: t, photos: cluster.CreateBucket("photos")}
}

func (c *testCluster) openBucket(name string) *harness.Bucket { return c.OpenBucket(name, "gateway-1") }

func (c *testCluster) takeBackup() (directory string) {
	directory = filepath.Join(c.t.TempDir(), "backup")
	c.Run("backup", directory)
	return directory
}

func (c *testCluster) restoreBackup(directory string) {
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", "--open", directory)
	c.WaitUntilSettled()
	c.WaitForReadiness("gateway-1")
}

// runDrill loses the index, and runs the three commands of a restore that accepts a loss.
func (c *testCluster) runDrill(backup string) {
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
}

// adoptDisks loses the index, and creates an empty one for the running data nodes with the given names.
func (c *testCluster) adoptDisks(names ...string) {
	c.WipeMetadata()
	var output string
	harness.WaitUntil(c.t, func() error {
		result := c.TryRun("init", "--json", "--gc-grace=4s", "--adopt", c.GetNode(names[0]).Address,
			fmt.Sprint("--replicas=", c.GetLayout().Options.ReplicaCount))
		output = result.Stdout
		if result.ExitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	c.useAccessKey(output)
	c.WaitForStatus(func(status *statusapi.Status) error {
		if len(status.DataNodes) != len(names) {
			return fmt.Errorf("%d data nodes have registered, expected %d", len(status.DataNodes), len(names))
		}
		return nil
	})
	c.WaitUntilSettled()
	c.WaitForReadiness("gateway-1")
}

func (c *testCluster) runSalvage(expectedExitCode int, arguments ...string) (report salvage.Report) {
	c.t.Helper()
	result := c.TryRun(append([]string{"salvage", "--json"}, arguments...)...)
	require.Equal(c.t, expectedExitCode, result.ExitCode, "%+v", result)
	require.NoError(c.t, json.Unmarshal([]byte(result.Stdout), &report), "%+v", result)
	return report
}

// startClusterWithSecretFiles gives each node a secret file of its own, as on separate hosts.
func startClusterWithSecretFiles(t *testing.T) *testCluster {
	c := startCluster(t, 3)
	for _, name := range c.listAllNames() {
		c.SetArguments(name, "--secret-file", c.Dev.GetSecretPath()+"."+name)
	}
	c.restartWithSecrets(c.listAllNames(), c.readSecret())
	return c
}

// writeSecrets replaces the secret files of the admin commands and of the given nodes.
func (c *testCluster) writeSecrets(names []string, secrets ...string) {
	content := []byte(strings.Join(secrets, "\n"))
	require.NoError(c.t, os.WriteFile(c.Dev.GetSecretPath(), content, 0o600))
	for _, name := range names {
		require.NoError(c.t, os.WriteFile(c.Dev.GetSecretPath()+"."+name, content, 0o600))
	}
}

// restartWithSecrets restarts the given nodes together, after writeSecrets.
func (c *testCluster) restartWithSecrets(names []string, secrets ...string) {
	c.writeSecrets(names, secrets...)
	c.Kill(names...)
	c.Start(names...)
	c.WaitForReadiness(names...)
}

func (c *testCluster) readSecret() string {
	content, err := os.ReadFile(c.Dev.GetSecretPath())
	require.NoError(c.t, err)
	return strings.TrimSpace(string(content))
}

func (c *testCluster) listAllNames() []string {
	return c.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)
}

// multipartUpload is an upload in progress to the bucket photos.
type multipartUpload struct {
	c        *testCluster
	key      string
	id       *string
	etags    map[int32]*string
	contents map[int32][]byte
}

func (c *testCluster) createUpload(key string) *multipartUpload {
	created, err := c.photos.Client.CreateMultipartUpload(c.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: &c.photos.Name, Key: &key, ContentType: new("video/mp4"),
	})
	require.NoError(c.t, err)
	return &multipartUpload{
		c: c, key: key, id: created.UploadId, etags: map[int32]*string{}, contents: map[int32][]byte{},
	}
}

func (u *multipartUpload) uploadPart(number int32, size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	part, err := u.c.photos.Client.UploadPart(u.c.t.Context(), &s3.UploadPartInput{
		Bucket: &u.c.photos.Name, Key: &u.key, UploadId: u.id, PartNumber: &number, Body: bytes.NewReader(content),
	})
	require.NoError(u.c.t, err)
	u.etags[number], u.contents[number] = part.ETag, content
	return content
}

func (u *multipartUpload) completeUpload(numbers ...int32) (content []byte) {
	var parts []types.CompletedPart
	for _, number := range numbers {
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: u.etags[number]})
		content = append(content, u.contents[number]...)
	}
	_, err := u.c.photos.Client.CompleteMultipartUpload(u.c.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &u.c.photos.Name, Key: &u.key, UploadId: u.id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(u.c.t, err)
	return content
}

// listVersionKeys returns the key of each version in a bucket.
func listVersionKeys(t *testing.T, bucket *harness.Bucket) (keys []string) {
	listing, err := bucket.Client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	for _, version := range listing.Versions {
		keys = append(keys, *version.Key)
	}
	return keys
}

// checkCopyCount returns an error unless the disks together hold the expected number of copies.
func (c *testCluster) checkCopyCount(expected int64) error {
	var count int64
	for _, node := range c.GetStatus().DataNodes {
		count += node.BlobCount
	}
	if count != expected {
		return fmt.Errorf("the disks hold %d copies, expected %d", count, expected)
	}
	return nil
}

// rotateDataKey returns once the gateway knows the new key. A small PUT before that would be stored twice.
func (c *testCluster) rotateDataKey() {
	c.Run("data-key", "rotate", "--now")
	_, err := c.photos.Client.HeadBucket(c.t.Context(), &s3.HeadBucketInput{Bucket: &c.photos.Name})
	require.NoError(c.t, err)
}

func (c *testCluster) putText(bucket *harness.Bucket, key, text string, acl types.ObjectCannedACL) (versionID *string) {
	output, err := bucket.Client.PutObject(c.t.Context(),
		&s3.PutObjectInput{Bucket: &bucket.Name, Key: &key, Body: strings.NewReader(text), ACL: acl})
	require.NoError(c.t, err)
	return output.VersionId
}

func (c *testCluster) getAnonymousStatus(path string) int {
	response, err := http.Get("http://" + c.GetNode("gateway-1").Address + "/" + path)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

// startLateDisks starts data nodes after a restore has been finished, and gives them time to collect.
func (c *testCluster) startLateDisks(names ...string) {
	c.Start(names...)
	c.WaitForStatus(func(status *statusapi.Status) error {
		for _, advice := range status.Advice {
			if strings.HasPrefix(advice.Problem, strings.Join(names, ", ")+": missed the salvage") {
				return nil
			}
		}
		return fmt.Errorf("the advice is %+v", status.Advice)
	})
	c.WaitForGracePeriods(2)
}

// startUnreplicatedCluster keeps one copy of each blob, so the blobs of an object lie on disjoint disks.
func startUnreplicatedCluster(t *testing.T, dataNodeCount int) *testCluster {
	return startClusterWithOptions(t, harness.Options{MetaNodeCount: 1, DataNodeCount: dataNodeCount, ReplicaCount: 1})
}
