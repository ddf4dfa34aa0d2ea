package salvage

import (
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestInterruptedCopyBackKeepsTheUploadThatItSkipped(t *testing.T) {
	c := startCluster(t, 3)
	ctx, bucket := t.Context(), c.CreateVersionedBucket("versioned")
	c.putText(bucket, "photo", "original", "")
	backup := c.takeBackup()
	// The restore takes the DELETE back, so the condition of the next upload no longer holds.
	require.NoError(t, bucket.DeleteObject(ctx, "photo"))
	_, err := bucket.Client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: new("photo"), Body: strings.NewReader("skipped"), IfNoneMatch: new("*"),
	})
	require.NoError(t, err)
	c.putText(bucket, "photo", "newest", "")
	c.restoreBackup(backup)
	c.runSalvage(0)

	// This is the only commit of a run that is interrupted before it writes its receipts.
	index := c.ConnectMetadata()
	source, err := index.Resolve(ctx, "", "salvaged-versioned", "photo", model.LatestVersion)
	require.NoError(t, err)
	target, err := index.Resolve(ctx, "", bucket.Name, "photo", model.LatestVersion)
	require.NoError(t, err)
	_, err = index.Commit(ctx, indexcmd.Command{LinkVersion: &indexcmd.LinkVersion{
		Target:       indexcmd.ObjectKey{Bucket: target.Bucket.ID, Key: "photo"},
		SourceBucket: source.Bucket.ID, SourceVersion: source.Object.Version, IfNewest: target.Object.Version,
	}})
	require.NoError(t, err)

	c.Run("finish-restore")
	bucket.RequireObject("photo", []byte("newest"))
	require.Len(t, listVersionKeys(t, bucket), 2)
	c.openBucket("salvaged-versioned").RequireObject("photo", []byte("skipped"))
}

func TestSalvagedVersionThatWasRemovedByIDDoesNotReturn(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	c.photos.PutRandomObject("mistake", 100)
	c.restoreBackup(backup)
	c.runSalvage(0)
	salvaged := c.openBucket("salvaged-photos")
	_, err := salvaged.Client.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket: &salvaged.Name, Key: new("mistake"), VersionId: harness.ListVersions(t, salvaged)[0].VersionId,
	})
	require.NoError(t, err)

	c.runDrill(c.takeBackup())
	require.Empty(t, listVersionKeys(t, c.photos))
	require.Empty(t, listVersionKeys(t, salvaged))
}

// The index refuses the second upload of each key after its blob has been stored, as it does after a timeout.
func TestRefusedUploadDoesNotUndoADelete(t *testing.T) {
	c := startCluster(t, 3)
	c.Run("background", "gc-grace", "15m")
	buckets := []*harness.Bucket{c.photos, c.CreateBucket("removed")}
	for _, bucket := range buckets {
		c.putText(bucket, "photo", "original", "")
		c.putRefusedOverwrite(bucket, "photo")
	}
	for _, bucket := range buckets {
		require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
	}
	_, err := c.photos.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new("removed")})
	require.NoError(t, err)

	c.runDrill(c.takeBackup())
	require.Empty(t, listVersionKeys(t, c.photos))
	require.Equal(t, http.StatusNotFound, c.getSignedStatus(buckets[1], "photo"))
	c.openBucket("salvaged-photos").RequireObject("photo", []byte("refused"))
}

// startDelayedPut sends a PUT to a paused gateway. The returned function resumes it, and requires a refusal.
func startDelayedPut(t *testing.T, cluster *harness.Cluster, key string) (finishPut func()) {
	otherGateway := cluster.AddNodes(harness.RoleGateway, 1)[0]
	cluster.WaitForReadiness(otherGateway)
	delayed := cluster.OpenBucket("photos", otherGateway)
	delayed.PutRandomObject(key, 100)
	cluster.Pause(otherGateway)
	sent, result := make(chan struct{}), make(chan error, 1)
	ctx := httptrace.WithClientTrace(t.Context(),
		&httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { close(sent) }})
	go func() { result <- delayed.PutObject(ctx, key, []byte("abandoned")) }()
	<-sent
	cluster.WaitForGracePeriods(1)
	cluster.Run("background", "gc-grace", "15m")
	return func() {
		cluster.Resume(otherGateway)
		require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(<-result))
	}
}

func TestUploadThatAPausedGatewayStoresAfterTheBackupDoesNotUndoADelete(t *testing.T) {
	c := startCluster(t, 3)
	finishPut := startDelayedPut(t, c.Cluster, "photo")
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	backup := c.takeBackup()
	finishPut()

	c.runDrill(backup)
	require.Empty(t, listVersionKeys(t, c.photos))
}

func TestDelayedUploadIsCopiedBackBeforeTheOneThatOvertookIt(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	finishPut := startDelayedPut(t, c.Cluster, "photo")
	later := c.photos.PutRandomObject("photo", 100)
	finishPut()

	c.runDrill(backup)
	c.photos.RequireObject("photo", later)
}

func TestUploadThatIsDelayedBeyondTheGracePeriodDoesNotUndoADelete(t *testing.T) {
	c := startCluster(t, 3)
	finishPut := startDelayedPut(t, c.Cluster, "photo")
	c.Run("background", "gc-grace", "4s")
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	c.WaitForGracePeriods(3)
	harness.WaitUntil(t, func() error { return c.checkCopyCount(0) })
	backup := c.takeBackup()
	c.Run("background", "gc-grace", "15m")
	finishPut()

	c.runDrill(backup)
	require.Empty(t, listVersionKeys(t, c.photos))
	c.openBucket("salvaged-photos").RequireObject("photo", []byte("abandoned"))
}

func TestRefusedUploadDoesNotUndoADeleteAfterAFork(t *testing.T) {
	c := startCluster(t, 3)
	c.Run("background", "gc-grace", "15m")
	c.putText(c.photos, "edited", "original", "")
	c.putText(c.photos, "deleted", "original", "")
	c.putRefusedOverwrite(c.photos, "deleted")
	require.NoError(t, c.photos.DeleteObject(t.Context(), "deleted"))
	c.Terminate("meta-1")
	oldDisk := c.SnapshotDisk("meta-1")
	c.Start("meta-1")
	c.WaitForReadiness(c.listAllNames()...)
	c.putText(c.photos, "edited", "blurred", "")

	c.RollBackDisk("meta-1", oldDisk)
	c.Start("meta-1")
	c.waitForFence()
	c.Run("member", "resolve", "meta-1")
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	require.Equal(t, []string{"edited"}, listVersionKeys(t, c.photos))
	c.photos.RequireObject("edited", []byte("blurred"))
	c.openBucket("salvaged-photos").RequireObject("deleted", []byte("refused"))
}
