package coding_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/salvage"
	"photostore/test/harness"
)

// TestCodedObjects runs its steps on one cluster, and each continues from the state that the previous one has left.
func TestCodedObjects(t *testing.T) {
	c := startCodedCluster(t)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"transition", c.checkTransition},
		{"retirement of too many hosts", c.checkRefusedRetirement},
		{"loss of a zone and a host", c.checkLossOfZoneAndHost},
		{"exact restore", c.checkExactRestore},
		{"re-encryption and deletes", c.checkReencryptionAndDeletes},
		{"restore that accepts a loss", c.checkRestoreWithLoss},
		{"loss of too many fragments", c.checkLossOfTooManyFragments},
	} {
		startTime := time.Now()
		step.run()
		t.Logf("%s: passed in %.1f s", step.name, time.Since(startTime).Seconds())
	}
}

func (c *codedCluster) checkTransition() {
	for number := range photoCount {
		c.objects[formatPhotoKey(number)] = c.photos.PutRandomObject(formatPhotoKey(number), getPhotoSize(number))
	}
	c.objects["photo-thumbnail"] = c.photos.PutRandomObject("photo-thumbnail", 1000)
	c.transitionObjects("photo-")
	c.waitForCollection()
	c.requireOverhead(1.9)
	c.requireObjects()
	require.NotZero(c.t, c.ReadMetric("gateway-1", "photostore_gateway_coded_reads_total", "direct"))

	location := c.locateObject(formatPhotoKey(0))
	require.Equal(c.t, "GLACIER_IR", location.StorageClass)
	require.Equal(c.t, "7+5", location.Blobs[0].Stripe.Code)
	require.Len(c.t, location.Nodes, 5+location.WeakestStripe.RequiredFragmentCount)
	require.Contains(c.t, c.Run("object", "locate", "photos", formatPhotoKey(0)), "intact (own fragment)")
	require.Nil(c.t, c.locateObject("photo-thumbnail").Blobs[0].Stripe)
}

// Seven nodes suffice for the loss of any two, but no code on them survives a zone and a host.
func (c *codedCluster) checkRefusedRetirement() {
	result := c.TryRun("node", "retire", "data-1", "data-2", "data-3", "data-4", "data-5")
	require.Contains(c.t, result.Stderr, "7+5 would not survive the loss of a zone and one more host")
	for _, node := range c.GetStatus().DataNodes {
		require.False(c.t, node.IsRetiring, node.Name)
	}
}

func (c *codedCluster) checkLossOfZoneAndHost() {
	c.WaitUntilSettled()
	names := c.listZoneAndHost(formatPhotoKey(0))
	c.Kill(names...)
	for _, name := range names {
		c.Wipe(name)
	}
	c.requireObjects()
	require.NotZero(c.t, c.ReadMetric("gateway-1", "photostore_gateway_coded_reads_total", "decoded"))
	report := c.RunFsck()
	require.Zero(c.t, report.Dangling)
	require.Equal(c.t, len(c.objects), report.UnderReplicated)

	c.Start(names...)
	c.waitForFragments()
	c.requireObjects()
}

func (c *codedCluster) checkExactRestore() {
	c.WaitUntilRecoverable()
	c.WipeMetadata()
	c.Run("restore")
	c.WaitForReadiness("gateway-1")
	c.waitForFragments()
	c.requireObjects()
}

func (c *codedCluster) checkReencryptionAndDeletes() {
	formerBlob, backup := c.locateObject(formatPhotoKey(0)).Blobs[0], filepath.Join(c.t.TempDir(), "backup")
	c.Run("backup", backup)
	c.Run("data-key", "rotate", "--now")
	c.Run("data-key", "reencrypt")
	c.Run("cold", "scan", "--wait")
	blob := c.locateObject(formatPhotoKey(0)).Blobs[0]
	require.NotEqual(c.t, formerBlob.ID, blob.ID)
	require.NotNil(c.t, blob.Stripe)

	for number := 1; number < photoCount; number += 3 {
		c.deleteObject(formatPhotoKey(number))
	}
	c.waitForCollection()
	c.requireOverhead(1.9)
	c.requireObjects()

	// Only the deleted photos have lost their bytes. The others have them in the new stripes.
	preview := c.Run("restore", "--dry-run", backup)
	for number := range photoCount {
		require.Equal(c.t, number%3 == 1, strings.Contains(preview, "/"+formatPhotoKey(number)+","), preview)
	}
}

// checkRestoreWithLoss restores an index whose replicas and stripes the disks have all replaced.
func (c *codedCluster) checkRestoreWithLoss() {
	lateKeys := []string{"late-1", "late-2", "late-3"}
	for index, key := range lateKeys {
		c.objects[key] = c.photos.PutRandomObject(key, getPhotoSize(index))
	}
	c.objects["late-video"] = c.photos.PutRandomObject("late-video", videoSize)
	backup := filepath.Join(c.t.TempDir(), "backup")
	c.Run("backup", backup)

	c.transitionObjects("late-")
	c.deleteObject(formatPhotoKey(0))
	uploads := map[string][]byte{}
	for index, key := range []string{"new-1", "new-2", "new-3"} {
		uploads[key] = c.photos.PutCodedObject(key, getPhotoSize(index))
	}
	c.waitForCollection()
	c.requireObjects()
	require.NotNil(c.t, c.locateObject("late-video").Blobs[1].Stripe)
	require.NotNil(c.t, c.locateObject("new-1").Blobs[0].Stripe)

	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)
	var report struct {
		Salvage salvage.Report
		Dropped salvage.DropReport
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.Run("finish-restore", "--json")), &report))
	require.EqualValues(c.t, 1, report.Dropped.VersionCount, "only the deleted photo has no bytes")
	require.Greater(c.t, report.Dropped.RewrittenCount, int64(len(lateKeys)))
	require.EqualValues(c.t, len(uploads), report.Salvage.ObjectCount)
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.requireObjects()
	c.OpenBucket("salvaged-photos", "gateway-1").RequireObjects(uploads)
	c.Run("cold", "scan", "--wait")
	c.waitForFragments()
}

// checkLossOfTooManyFragments requires that drop-lost removes exactly the objects that cannot be read.
func (c *codedCluster) checkLossOfTooManyFragments() {
	key := formatPhotoKey(2)
	var names []string
	for _, stored := range c.locateObject(key).Blobs[0].Copies[:6] {
		names = append(names, stored.Node)
	}
	c.Kill(names...)
	for _, name := range names {
		c.Wipe(name)
	}
	c.Start(names...)
	c.WaitForReadiness(names...)
	_, err := c.photos.GetObject(c.t.Context(), key)
	require.Equal(c.t, 503, harness.GetHTTPStatus(err))
	require.NotZero(c.t, c.RunFsck().Dangling)

	var droppedKeys []string
	for line := range strings.Lines(c.Run("object", "drop-lost", "--force")) {
		if _, key, isFound := strings.Cut(strings.TrimSpace(line), "\tphotos/"); isFound {
			droppedKeys = append(droppedKeys, key)
			delete(c.objects, key)
		}
	}
	require.True(c.t, slices.Contains(droppedKeys, key))
	require.NotEmpty(c.t, c.objects)
	require.Zero(c.t, c.RunFsck().Dangling)
	c.requireObjects()
}
