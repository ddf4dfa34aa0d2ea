package salvage

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// BenchmarkRestoreDrill times finish-restore for 100,000 objects, of which half were deleted and collected
// after the backup, and for 20,000 newer uploads. Clients send verified load before the loss and again
// from the restore on. Run it with -benchtime 1x.
func BenchmarkRestoreDrill(b *testing.B) {
	const objectCount, deletedCount, newCount, loadRate = 100_000, 50_000, 20_000, 500
	c := harness.StartCluster(b, harness.Options{PartitionCount: model.MaxPartitionCount})
	photos, backup := c.CreateBucket("photos"), filepath.Join(b.TempDir(), "backup")
	keys := harness.PutNumberedObjects(b, photos, "old-", objectCount)
	c.Run("backup", backup)
	c.Run("background", "gc-grace", "5s")
	harness.DeleteKeys(b, photos, keys[:deletedCount])
	c.WaitForStatus(func(status *statusapi.Status) error {
		var copyCount int64
		for _, node := range status.DataNodes {
			copyCount += node.BlobCount
		}
		if expected := int64(3 * (objectCount - deletedCount)); copyCount != expected {
			return fmt.Errorf("the disks hold %d copies, expected %d", copyCount, expected)
		}
		return nil
	})
	load := c.StartLoad(harness.LoadOptions{Rate: loadRate, Sizes: "4KB"})
	harness.PutNumberedObjects(b, photos, "new-", newCount)
	members := c.ListNames(harness.RoleMeta)
	c.Kill(members...)
	load.Stop()
	for _, name := range members {
		c.Wipe(name)
	}
	c.Start(members...)
	c.Run("restore", "--accept-loss", "--open", backup)
	c.WaitForReadiness(c.ListNames(harness.RoleGateway, harness.RoleData)...)
	load = c.StartLoad(harness.LoadOptions{Rate: loadRate, Sizes: "4KB", Retries: 3})

	b.ResetTimer()
	output := c.Run("finish-restore")
	b.StopTimer()
	b.Logf("%s%+v", output, load.StopAndVerify())
	startTime := time.Now()
	c.Run("copy-back", "--absent-keys")
	b.ReportMetric(time.Since(startTime).Seconds(), "copy-back-s")
	require.Len(b, harness.ListVersions(b, photos), objectCount-deletedCount+newCount)
	require.Equal(b, statusapi.SafetySafe, c.GetStatus().Safety)
	require.Zero(b, c.RunFsck("--collection-timeout=0").Dangling)
}
