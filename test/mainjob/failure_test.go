// Package mainjob_test checks the main job on real processes: uploads and views while nodes fail.
package mainjob_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/test/harness"
)

// patternSize bytes of a random object identify its replicas on disk.
const patternSize = 32

func TestLoadSurvivesTwoDataNodesAndTheLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	load := cluster.StartLoad(harness.LoadOptions{})
	load.WaitForRequests(300)
	cluster.Kill("data-2", "data-5")
	load.WaitForRequests(300)
	leader := cluster.GetStatus().Leader
	cluster.Kill(leader)
	load.WaitForRequests(900)
	load.StopAndVerify()
	require.NotEqual(t, leader, cluster.GetStatus().Leader)
}

func TestEveryRequestIsRefusedWithoutAMetadataMajority(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		leaderSurvives bool
		stopNodes      func(*harness.Cluster, ...string)
	}{
		"leader and follower killed": {false, (*harness.Cluster).Kill},
		"both followers killed":      {true, (*harness.Cluster).Kill},
		"leader and follower paused": {false, (*harness.Cluster).Pause},
		"both followers paused":      {true, (*harness.Cluster).Pause},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
			bucket := cluster.CreateBucket("photos")
			content := bucket.PutRandomObject("cached", 1000)
			bucket.RequireObject("cached", content)

			leader := cluster.GetStatus().Leader
			stopped := slices.DeleteFunc(cluster.ListNames(harness.RoleMeta),
				func(name string) bool { return name == leader })
			if !test.leaderSurvives {
				stopped[0] = leader
			}
			test.stopNodes(cluster, stopped...)
			requireEveryOperationRefused(t, bucket, "cached")

			cluster.Resume(stopped...)
			cluster.StartAll()
			harness.WaitUntil(t, func() error {
				_, err := bucket.GetObject(t.Context(), "cached")
				return err
			})
			bucket.RequireObject("cached", content)
		})
	}
}

func requireEveryOperationRefused(t *testing.T, bucket *harness.Bucket, existingKey string) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var requests errgroup.Group
	for name, send := range map[string]func() error{
		"GET":                  func() error { return dropResult(bucket.GetObject(ctx, existingKey)) },
		"GET of a missing key": func() error { return dropResult(bucket.GetObject(ctx, "missing")) },
		"PUT":                  func() error { return bucket.PutObject(ctx, "new", []byte("new")) },
		"DELETE":               func() error { return bucket.DeleteObject(ctx, "missing") },
		"HEAD": func() error {
			return dropResult(bucket.Client.HeadObject(ctx, &s3.HeadObjectInput{
				Bucket: &bucket.Name, Key: aws.String(existingKey),
			}))
		},
		"LIST": func() error {
			return dropResult(bucket.Client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &bucket.Name}))
		},
	} {
		requests.Go(func() error {
			err := send()
			assert.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%s: %v", name, err)
			return nil
		})
	}
	require.NoError(t, requests.Wait())
}

func dropResult[T any](_ T, err error) error { return err }

func TestAcknowledgedWritesSurviveKillingEveryProcess(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	load := cluster.StartLoad(harness.LoadOptions{Concurrency: 16, Mix: "get,put:4,delete"})
	for range 2 {
		load.WaitForRequests(1000)
		cluster.KillAll()
		cluster.StartAll()
	}
	load.WaitForRequests(300)
	load.Stop()
	load.ReadBack()
	cluster.WaitUntilSettled()
	report := cluster.RunFsck("--deep")
	require.Zero(t, report.Dangling+report.UnderReplicated+report.Corrupt, "%+v", report)
}

func TestTornSegmentTailIsRecovered(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	contents := map[string][]byte{}
	for index := range 10 {
		key := fmt.Sprint("photo-", index)
		contents[key] = bucket.PutRandomObject(key, 20000)
	}
	cluster.KillAll()
	tail := cluster.FindBytes("data-1", contents["photo-9"][10000:][:patternSize])
	require.Len(t, tail, 1)
	require.NoError(t, os.Truncate(tail[0].Path, tail[0].Offset))

	cluster.StartAll()
	cluster.WaitUntilSettled()
	contents["after"] = bucket.PutRandomObject("after", 20000)
	require.Equal(t, len(contents), cluster.WaitForCleanFsck("--deep").Objects)

	// The gateway has not read these objects, so each now comes from the recovered node.
	cluster.Kill("data-2", "data-3")
	bucket.RequireObjects(contents)
}

func TestCorruptReplicaIsNeverServed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		DataNodeCount: 3, GatewayCount: 1, Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	bucket := cluster.CreateBucket("photos")
	dataNodes := cluster.ListNames(harness.RoleData)

	// This case comes first. The repairs of the other leave garbage, whose compaction could move an intact record
	// while the test corrupts its former copy.
	content := bucket.PutRandomObject("lost", 100000)
	cluster.CorruptEveryCopy(content[50000:][:patternSize])
	for _, byteRange := range []*string{nil, aws.String("bytes=49990-50010")} {
		_, err := bucket.Client.GetObject(t.Context(), &s3.GetObjectInput{
			Bucket: &bucket.Name, Key: aws.String("lost"), Range: byteRange,
		})
		require.GreaterOrEqual(t, harness.GetHTTPStatus(err), http.StatusInternalServerError, "%v", err)
	}

	// Whichever replica the gateway prefers, it is corrupt for two of these objects.
	for _, intactNode := range dataNodes {
		content := bucket.PutRandomObject(intactNode, 100000)
		for _, name := range dataNodes {
			if name != intactNode {
				cluster.CorruptBytes(name, content[50000:][:patternSize])
			}
		}
		bucket.RequireObject(intactNode, content)
	}
}
