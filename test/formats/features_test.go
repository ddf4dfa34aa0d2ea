package formats

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/meta/notify/notifytest"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

func TestArchivedFeaturesOpenAndRestore(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join("testdata", featuresDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFeatureArchive(t, path) })
	}
}

// checkFeatureArchive takes the index from the member's directory, from the recovery log, and from the backup.
func checkFeatureArchive(t *testing.T, path string) {
	t.Run("start", func(t *testing.T) {
		cluster := extractFeatureCluster(t, path)
		cluster.StartAll()
		cluster.WaitUntilSettled()
		// The owners of the last upload had it only in their upload logs.
		for _, name := range cluster.ListNames(harness.RoleData) {
			require.Zero(t, cluster.ReadMetric(name, "photostore_backfill_blobs_total"), name)
		}
		checkMirrorQueue(t, cluster)
		checkFeatures(t, cluster)
	})
	for _, source := range []string{"recovery log", "backup"} {
		t.Run(source, func(t *testing.T) {
			cluster := extractFeatureCluster(t, path)
			cluster.Wipe("meta-1")
			cluster.Start(cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)...)
			if source == "backup" {
				cluster.Run("restore", "--accept-loss", "--open", filepath.Join(cluster.Dev.Directory, backupDirectory))
			} else {
				require.Contains(t, cluster.Run("restore"), "Restored the exact index")
			}
			checkFeatures(t, cluster)
		})
	}
}

func extractFeatureCluster(t *testing.T, path string) *harness.Cluster {
	cluster := extractArchive(t, path, createFeatureCluster(t))
	require.NoError(t, os.Rename(filepath.Join(cluster.Dev.Directory, secretFile), cluster.Dev.GetSecretPath()))
	return cluster
}

func checkFeatures(t *testing.T, cluster *harness.Cluster) {
	cluster.WaitForReadiness(cluster.ListNames(harness.RoleData, harness.RoleGateway)...)
	cluster.WaitUntilSettled()
	report := cluster.RunFsck("--deep")
	require.Zero(t, report.Dangling+report.UnderReplicated+report.Corrupt, "%+v", report)
	photos := cluster.OpenBucket(plainBucket, "gateway-1")
	photos.RequireObject("logged", generateContent("logged", smallObjectSize))
	if _, err := os.Stat(filepath.Join(cluster.Dev.Directory, format6File)); !errors.Is(err, fs.ErrNotExist) {
		checkFormat6Features(t, cluster, photos)
	}
}

func checkFormat6Features(t *testing.T, cluster *harness.Cluster, photos *harness.Bucket) {
	require.Contains(t, cluster.Run("role", "list", "--json"), roleIssuer)
	for _, key := range []string{"copy", "second copy"} {
		photos.RequireObject(key, generateContent("source", smallObjectSize))
	}
	require.Equal(t, locateObject(t, cluster, "copy").Blobs[0].ID, locateObject(t, cluster, "second copy").Blobs[0].ID)
	policy, err := photos.Client.GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: &photos.Name})
	require.NoError(t, err)
	require.JSONEq(t, denyingPolicy, *policy.Policy)
	require.Equal(t, "AccessDenied", harness.GetErrorCode(photos.DeleteObject(t.Context(), "copy")))
	checkLocks(t, cluster.OpenBucket(lockedBucket, "gateway-1"))
	checkQueuedEvents(t, cluster)

	// The read of a member without its own fragment shows that the parity is understood.
	location := locateObject(t, cluster, formatCodedKey(0))
	require.Equal(t, "STANDARD_IA", location.StorageClass)
	isOwn := func(stored fsck.CopyLocation) bool { return stored.Content == "own" }
	own := slices.IndexFunc(location.Blobs[0].Copies, isOwn)
	cluster.Kill(location.Blobs[0].Copies[own].Node)
	for number := range codedObjectCount {
		photos.RequireObject(formatCodedKey(number), generateContent(formatCodedKey(number), codedObjectSize))
	}
	require.NotZero(t, cluster.ReadMetric("gateway-1", "photostore_gateway_coded_reads_total", "decoded"))
}

func locateObject(t *testing.T, cluster *harness.Cluster, key string) (location fsck.Location) {
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("object", "locate", "--json", plainBucket, key)), &location))
	return location
}

func checkLocks(t *testing.T, bucket *harness.Bucket) {
	for _, key := range []string{"retained", "held"} {
		head, err := bucket.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: &key})
		require.NoError(t, err)
		if key == "held" {
			require.Equal(t, types.ObjectLockLegalHoldStatusOn, head.ObjectLockLegalHoldStatus)
		} else {
			require.Equal(t, types.ObjectLockModeCompliance, head.ObjectLockMode)
			require.WithinDuration(t, retentionEnd, *head.ObjectLockRetainUntilDate, 0)
		}
		_, err = bucket.Client.DeleteObject(t.Context(),
			&s3.DeleteObjectInput{Bucket: &bucket.Name, Key: &key, VersionId: head.VersionId})
		require.Equal(t, "AccessDenied", harness.GetErrorCode(err), key)
	}
	require.ErrorContains(t, bucket.PutObject(t.Context(), "third", nil), "uota")
}

// checkQueuedEvents accepts the events that the archive's destination has not received.
func checkQueuedEvents(t *testing.T, cluster *harness.Cluster) {
	receiver := new(notifytest.Receiver)
	defer startFixedServer(t, webhookPortOffset, receiver).Close()
	harness.WaitUntil(t, func() error {
		events, err := receiver.ListEvents()
		require.NoError(t, err)
		if len(events) != 2 {
			return fmt.Errorf("the webhook has %d events, and the status shows %+v", len(events),
				cluster.GetStatus().EventDestinations)
		}
		require.ElementsMatch(t, []string{"retained", "held"},
			[]string{events[0].S3.Object.Key, events[1].S3.Object.Key})
		return nil
	})
}

// startFixedServer listens on a fixed port, because an archive stores the URL.
func startFixedServer(t *testing.T, portOffset int, handler http.Handler) *httptest.Server {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", harness.ReserveFixedPorts(t)+portOffset))
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}
