// Package upgrade replaces the processes of a running cluster of the previous release, one at a time.
package upgrade

import (
	"encoding/json"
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

// getOldBinary returns the binary of the previous release, which .ci/run builds.
func getOldBinary(t *testing.T) string {
	const variable = "PHOTOSTORE_TEST_BINARY_0_4_0"
	path := os.Getenv(variable)
	if path == "" {
		t.Skip("set " + variable + " to the binary of release 0.4.0")
	}
	return path
}

// Each role is last once. The random order also mixes the roles.
var rolesByOrder = map[string][]devcluster.Role{
	"gateways last":       {harness.RoleMeta, harness.RoleData, harness.RoleGateway},
	"data nodes last":     {harness.RoleGateway, harness.RoleMeta, harness.RoleData},
	"metadata nodes last": {harness.RoleData, harness.RoleGateway, harness.RoleMeta},
	"random order":        nil,
}

func TestRollingUpgradeKeepsEveryAnswerRight(t *testing.T) {
	for order, roles := range rolesByOrder {
		t.Run(order, func(t *testing.T) {
			cluster := startOldCluster(t)
			names := cluster.ListNames(roles...)
			if roles == nil {
				names = cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)
				rand.New(rand.NewPCG(1, 0)).Shuffle(len(names), func(a, b int) {
					names[a], names[b] = names[b], names[a]
				})
			}
			upgradeUnderLoad(t, cluster, names)
		})
	}
}

// startOldCluster returns a cluster that the previous release created and runs. Later starts use the current binary.
// The test becomes parallel.
func startOldCluster(t *testing.T) *harness.Cluster { return startOldClusterOfSize(t, 4, 0) }

func startOldClusterOfSize(t *testing.T, dataNodeCount, rackCount int) *harness.Cluster {
	oldBinary := getOldBinary(t)
	t.Parallel()
	currentBinary := harness.GetBinary(t)
	harness.ReserveProcessors(t)
	cluster := harness.CreateCluster(t, harness.Options{
		DataNodeCount: dataNodeCount, RackCount: rackCount,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	cluster.Dev.Executable = oldBinary
	cluster.Start(cluster.ListNames(harness.RoleMeta)...)
	var key map[string]string
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("init", "--json", "--partitions=64", "--gc-grace=8s")), &key))
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.IsInitialized, layout.AccessKeyID, layout.SecretAccessKey = true,
			key["access_key_id"], key["secret_access_key"]
		return nil
	}))
	cluster.StartAll()
	cluster.WaitUntilSettled()
	cluster.Dev.Executable = currentBinary
	return cluster
}

func upgradeUnderLoad(t *testing.T, cluster *harness.Cluster, names []string) {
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
			time.Sleep(observationTime)
		}
		require.Equal(t, model.OldestServedFormat, readFormat(t, cluster),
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
	harness.WaitUntil(t, func() error {
		if format := readFormat(t, cluster); format != model.NewestFormat {
			return fmt.Errorf("the format is %d after the last upgrade, expected %d", format, model.NewestFormat)
		}
		return nil
	})
	recording.WaitForService()
	load.WaitForRequests(100)
	stored.putVersions(multiBlobSize)
	recording.Stop()
	load.StopAndVerify()

	// A crash makes every node read what both releases have stored on its disk.
	cluster.KillAll()
	requireOldReleaseStopsAtUpgrade(t, cluster, diskOfOldFormat)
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
func requireOldReleaseStopsAtUpgrade(t *testing.T, cluster *harness.Cluster, diskOfOldFormat string) {
	indexDirectory := filepath.Join(cluster.Dev.GetNodeDirectory(crashedMember), "index")
	require.NoError(t, os.RemoveAll(indexDirectory))
	require.NoError(t, os.CopyFS(indexDirectory, os.DirFS(filepath.Join(diskOfOldFormat, "index"))))
	currentBinary := cluster.Dev.Executable
	cluster.Dev.Executable = getOldBinary(t)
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

// putVersions writes one version through each gateway.
func (s *storedVersions) putVersions(size int) {
	for _, bucket := range s.buckets {
		content := bucket.PutRandomObject(versionedKey, size)
		head, err := bucket.Client.HeadObject(s.t.Context(), &s3.HeadObjectInput{
			Bucket: &bucket.Name, Key: new(versionedKey),
		})
		require.NoError(s.t, err)
		s.versions = append(s.versions, storedVersion{head.VersionId, content})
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
