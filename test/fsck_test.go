package test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/blobstore"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

// startThreeDiskCluster starts a cluster in which each data node holds every blob.
func startThreeDiskCluster(t *testing.T, gcGrace time.Duration) (*harness.Cluster, *harness.Bucket) {
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, GCGrace: gcGrace,
	})
	return cluster, cluster.CreateBucket("photos")
}

// listFindings runs fsck, which must find faults, and describes each finding.
func listFindings(t *testing.T, cluster *harness.Cluster, arguments ...string) (findings []string) {
	t.Helper()
	result := cluster.TryRun(append([]string{"fsck", "--json"}, arguments...)...)
	require.Equal(t, 1, result.ExitCode, "%+v", result)
	var report fsck.Report
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))
	for _, finding := range report.Findings {
		findings = append(findings,
			fmt.Sprintf("%s %s/%s %v", finding.Kind, finding.Bucket, finding.Key, finding.Nodes))
	}
	return findings
}

// truncateSegment cuts the node's segment in the middle of the object with the given content.
func truncateSegment(t *testing.T, cluster *harness.Cluster, name string, content []byte) {
	t.Helper()
	locations := cluster.FindBytes(name, content[:32])
	require.Len(t, locations, 1)
	require.NoError(t, os.Truncate(locations[0].Path, locations[0].Offset+int64(len(content)/2)))
}

func TestFsckReportsMissingCopies(t *testing.T) {
	t.Parallel()
	cluster, bucket := startThreeDiskCluster(t, 0)
	_, err := bucket.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: aws.String(bucket.Name), VersioningConfiguration: &types.VersioningConfiguration{
			Status: types.BucketVersioningStatusEnabled,
		},
	})
	require.NoError(t, err)
	bucket.PutRandomObject("empty", 0)
	bucket.PutRandomObject("several-blobs", model.MaxContentSize+1)
	reduced, lost := bucket.PutRandomObject("reduced", 5000), bucket.PutRandomObject("lost", 5000)
	require.NoError(t, bucket.DeleteObject(t.Context(), "reduced"), "the version stays behind a delete marker")
	require.Equal(t, harness.FsckReport{Objects: 4}, cluster.RunFsck("--deep"))

	cluster.Pause("data-3")
	require.Equal(t, harness.FsckReport{Objects: 4, UnderReplicated: 4}, cluster.RunFsck())
	cluster.Resume("data-3")
	cluster.WaitForState("data-3", "up")

	pauseRepair(t, cluster)
	truncateSegment(t, cluster, "data-2", lost)
	truncateSegment(t, cluster, "data-3", lost)
	truncateSegment(t, cluster, "data-1", reduced)
	require.Equal(t, harness.FsckReport{Objects: 4, Dangling: 1, UnderReplicated: 1}, cluster.RunFsck())
	require.Equal(t, []string{
		"dangling photos/lost [data-1 data-2 data-3]", "under_replicated photos/reduced [data-1]",
	}, listFindings(t, cluster))
}

// pauseRepair pauses background work, and restarts the data nodes so that each has seen the setting.
func pauseRepair(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.Run("background", "pause")
	names := cluster.ListNames(harness.RoleData)
	cluster.Terminate(names...)
	cluster.Start(names...)
	cluster.WaitForReadiness(names...)
}

func TestFsckReportsOrphansUntilTheyAreCollected(t *testing.T) {
	t.Parallel()
	cluster, bucket := startThreeDiskCluster(t, 2*time.Second)
	content := bucket.PutRandomObject("kept", 5000)
	cluster.WaitForCollection("data-2") // The sweep passes the orphan's generation.
	cluster.Run("collection", "off")
	cluster.Terminate("data-2")
	store, err := blobstore.Open(blobstore.Options{Directory: cluster.Dev.GetNodeDirectory("data-2")})
	require.NoError(t, err)
	orphan := []byte("the bytes of a write that never committed")
	ref := model.BlobRef{ID: model.BlobID{15: 1}, Size: uint32(len(orphan)), CRC: model.ComputeCRC(orphan)}
	stored := make(chan error, 1)
	store.PutAsync(blobstore.Blob{Ref: ref, Bucket: "photos", Key: "abandoned", Data: orphan},
		func(err error) { stored <- err })
	require.NoError(t, <-stored)
	require.NoError(t, store.Close())
	cluster.Start("data-2")
	cluster.WaitForReadiness("data-2")
	require.Equal(t, []string{"orphan photos/abandoned [data-2]"}, listFindings(t, cluster, "--collection-timeout=1s"))

	cluster.Run("collection", "on")
	harness.WaitUntil(t, func() error {
		if output := cluster.TryRun("fsck", "--json").Stdout; !strings.Contains(output, `"copies": 3,`) {
			return fmt.Errorf("expected 3 copies in %s", output)
		}
		return nil
	})
	require.Equal(t, harness.FsckReport{Objects: 1}, cluster.RunFsck())
	bucket.RequireObject("kept", content)
}

func TestFsckFindsNothingUnderLoadAndDuringAJoin(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 4, GCGrace: 4 * time.Second})
	load := cluster.StartLoad(harness.LoadOptions{Mix: "get:2,put:4,delete:4"})
	load.WaitForRequests(300)
	cluster.AddNodes(harness.RoleData, 1)
	// The audits span more than one grace period, so they overlap the collection of deleted objects.
	for endTime := time.Now().Add(8 * time.Second); time.Now().Before(endTime) || !cluster.GetStatus().IsSettled; {
		result := cluster.TryRun("fsck", "--deep")
		require.Zero(t, result.ExitCode, "%+v", result)
	}
	load.StopAndVerify()
}

func TestFsckWithoutMetadataHasItsOwnExitStatus(t *testing.T) {
	t.Parallel()
	cluster, _ := startThreeDiskCluster(t, 0)
	cluster.Kill("meta-1")
	result := cluster.TryRun("fsck", "--json")
	require.Equal(t, 2, result.ExitCode, "%+v", result)
	require.Empty(t, result.Stdout)
}

func TestCorruptReplicasAreReportedNeverServedAndRepaired(t *testing.T) {
	t.Parallel()
	cluster, bucket := startThreeDiskCluster(t, 0)
	contents := map[string][]byte{}
	for index, size := range []int{4096, 300_000, 2 << 20} {
		contents[fmt.Sprint("photo-", index)] = bucket.PutRandomObject(fmt.Sprint("photo-", index), size)
	}
	pauseRepair(t, cluster)
	for _, content := range contents {
		cluster.CorruptBytes("data-1", content[2000:2032])
		cluster.CorruptBytes("data-2", content[2000:2032])
	}
	require.Equal(t, harness.FsckReport{Objects: 3, UnderReplicated: 3, Corrupt: 6}, cluster.RunFsck("--deep"))

	requireContents := func() {
		// A new gateway process has an empty cache.
		cluster.Kill("gateway-1")
		cluster.Start("gateway-1")
		cluster.WaitForReadiness("gateway-1")
		bucket = cluster.OpenBucket("photos", "gateway-1")
		for key, content := range contents {
			bucket.RequireObject(key, content)
		}
	}
	requireContents()
	cluster.Run("background", "resume")
	cluster.WaitForCleanFsck("--deep")
	cluster.Kill("data-3")
	requireContents()
}

func TestTornSegmentTailIsRecoveredAndRefilled(t *testing.T) {
	t.Parallel()
	cluster, bucket := startThreeDiskCluster(t, 0)
	first, torn := bucket.PutRandomObject("first", 5000), bucket.PutRandomObject("torn", 5000)
	cluster.Kill("data-1")
	truncateSegment(t, cluster, "data-1", torn)
	cluster.Start("data-1")
	cluster.WaitForReadiness("data-1")
	require.Equal(t, harness.FsckReport{Objects: 2}, cluster.WaitForCleanFsck("--deep"))
	require.Len(t, cluster.FindBytes("data-1", first), 1, "the intact record is not copied again")

	cluster.Kill("data-2", "data-3")
	bucket.RequireObject("first", first)
	bucket.RequireObject("torn", torn)
}
