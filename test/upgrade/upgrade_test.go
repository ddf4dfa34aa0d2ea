// Package upgrade replaces the processes of a running cluster of an earlier release, one at a time.
package upgrade

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
	"photostore/test/history"
)

const (
	// observationTime is how long the format must stay unchanged while one old process remains.
	observationTime = 8 * time.Second
	crashedMember   = "meta-2"
	multiBlobSize   = 8<<20 + 1000
)

// Each role is last once. The random order also mixes the roles.
var rolesByOrder = map[string][]devcluster.Role{
	"gateways last":       {harness.RoleMeta, harness.RoleData, harness.RoleGateway},
	"data nodes last":     {harness.RoleGateway, harness.RoleMeta, harness.RoleData},
	"metadata nodes last": {harness.RoleData, harness.RoleGateway, harness.RoleMeta},
	"random order":        nil,
}

func TestRollingUpgradeKeepsEveryAnswerRight(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release oldRelease) {
		t.Parallel()
		for order, roles := range rolesByOrder {
			t.Run(order, func(t *testing.T) {
				cluster := startOldCluster(t, release)
				names := cluster.ListNames(roles...)
				if roles == nil {
					names = cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)
					rand.New(rand.NewPCG(1, 0)).Shuffle(len(names), func(a, b int) {
						names[a], names[b] = names[b], names[a]
					})
				}
				upgradeUnderLoad(t, cluster, release, names)
			})
		}
	})
}

func upgradeUnderLoad(t *testing.T, cluster *harness.Cluster, release oldRelease, names []string) {
	stored := createStoredVersions(t, cluster)
	recording := cluster.StartRecording(history.Config{Seed: 1, ConcurrentGroupCount: 2})
	// The retries only pass over the gateway that is restarting.
	load := cluster.StartLoad(harness.LoadOptions{Rate: 50, Retries: 3})
	var diskOfOldFormat string
	for index, name := range names {
		recording.WaitForService()
		stored.putVersions(1000)
		stored.requireVersions()
		if index == len(names)-1 {
			stored.putVersions(multiBlobSize)
			time.Sleep(observationTime)
		}
		require.Equal(t, release.format, readFormat(t, cluster),
			"the format while %v run the old release", names[index:])
		t.Logf("upgrade %s", name)
		cluster.Terminate(name)
		if name == crashedMember {
			diskOfOldFormat = cluster.SnapshotDisk(name)
		}
		startUpgradedNode(cluster, name)
		if name == crashedMember {
			cluster.Run("member", "verify") // A member whose checksum differs would stop answering.
		}
	}
	waitForNewestFormat(t, cluster)
	recording.WaitForService()
	load.WaitForRequests(100)
	stored.putVersions(multiBlobSize)
	recording.Stop()
	load.StopAndVerify()

	// A crash makes every node read what both releases have stored on its disk.
	cluster.KillAll()
	requireOldReleaseStopsAtUpgrade(t, cluster, release, diskOfOldFormat)
	cluster.StartAll()
	cluster.WaitForReadiness(names...)
	stored.requireVersions()
	load.ReadBack()
	_, report := recording.CheckHistory()
	t.Log(report)
	cluster.WaitForCleanFsck("--deep", "--collection-timeout=1s")
	cluster.Run("member", "verify")
}

// requireOldReleaseStopsAtUpgrade starts the old release on a member whose log holds the format upgrade,
// and whose index has lost it, as a crash loses unsynced writes.
func requireOldReleaseStopsAtUpgrade(
	t *testing.T, cluster *harness.Cluster, release oldRelease, diskOfOldFormat string,
) {
	indexDirectory := filepath.Join(cluster.Dev.GetNodeDirectory(crashedMember), "index")
	require.NoError(t, os.RemoveAll(indexDirectory))
	require.NoError(t, os.CopyFS(indexDirectory, os.DirFS(filepath.Join(diskOfOldFormat, "index"))))
	currentBinary := cluster.Dev.Executable
	cluster.Dev.Executable = release.getBinary(t)
	cluster.Start(crashedMember)
	cluster.WaitForExit(crashedMember)
	require.Contains(t, cluster.ReadLog(crashedMember), "upgrade this member")
	cluster.Dev.Executable = currentBinary
}

// startUpgradedNode follows the rolling upgrade of docs/upgrade.md.
func startUpgradedNode(cluster *harness.Cluster, name string) {
	cluster.Start(name)
	cluster.WaitForReadiness(name)
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.Safety != statusapi.SafetySafe {
			return fmt.Errorf("after the upgrade of %s the safety is %s", name, status.Safety)
		}
		return nil
	})
}

func readFormat(t *testing.T, cluster *harness.Cluster) (format model.Format) {
	client, err := cluster.Dev.ConnectMetadata()
	require.NoError(t, err)
	defer client.Close()
	harness.WaitUntil(t, func() error {
		state, err := client.RefreshState(t.Context())
		format = state.Format
		return err
	})
	return format
}

// storedVersions acts as an application that keeps the version IDs which any gateway has returned.
type storedVersions struct {
	t        *testing.T
	buckets  []*harness.Bucket
	versions []storedVersion
}

type storedVersion struct {
	id      *string
	content []byte
}

const versionedKey = "photo"

func createStoredVersions(t *testing.T, cluster *harness.Cluster) *storedVersions {
	bucket := cluster.CreateBucket("versions")
	_, err := bucket.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &bucket.Name, VersioningConfiguration: &types.VersioningConfiguration{
			Status: types.BucketVersioningStatusEnabled,
		},
	})
	require.NoError(t, err)
	stored := &storedVersions{t: t, buckets: []*harness.Bucket{bucket, cluster.OpenBucket(bucket.Name, "gateway-2")}}
	stored.putVersions(multiBlobSize)
	return stored
}

// putVersions writes one version through each gateway, and destroys another, which the change log records.
func (s *storedVersions) putVersions(size int) {
	for _, bucket := range s.buckets {
		content := bucket.PutRandomObject(versionedKey, size)
		head, err := bucket.Client.HeadObject(s.t.Context(), &s3.HeadObjectInput{
			Bucket: &bucket.Name, Key: new(versionedKey),
		})
		require.NoError(s.t, err)
		s.versions = append(s.versions, storedVersion{head.VersionId, content})
		put, err := bucket.Client.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: new("other")})
		require.NoError(s.t, err)
		_, err = bucket.Client.DeleteObject(s.t.Context(),
			&s3.DeleteObjectInput{Bucket: &bucket.Name, Key: new("other"), VersionId: put.VersionId})
		require.NoError(s.t, err)
	}
}

// requireVersions reads every version through each gateway.
func (s *storedVersions) requireVersions() {
	for _, bucket := range s.buckets {
		for _, version := range s.versions {
			input := &s3.GetObjectInput{Bucket: &bucket.Name, Key: new(versionedKey), VersionId: version.id}
			object, err := bucket.Client.GetObject(s.t.Context(), input)
			require.NoError(s.t, err, "version %s", *version.id)
			content, err := io.ReadAll(object.Body)
			require.NoError(s.t, err)
			require.NoError(s.t, object.Body.Close())
			require.True(s.t, slices.Equal(version.content, content), "version %s has other content", *version.id)
		}
	}
}
