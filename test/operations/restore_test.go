package operations

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/wire"
	"photostore/test/harness"
)

// Every blob moves to nodes that the backup does not know, and the old owners delete their copies.
func TestRestoreFindsBlobsThatMovedAfterTheBackup(t *testing.T) {
	for name, areOldNodesRunning := range map[string]bool{"old owners are empty": true, "old owners are switched off": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{
				MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: 4 * time.Second,
				Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
			})
			bucket, objects := cluster.CreateBucket("photos"), map[string][]byte{}
			for index := range 40 {
				key := fmt.Sprint("photo-", index)
				objects[key] = bucket.PutRandomObject(key, 1000)
			}
			backup := filepath.Join(t.TempDir(), "backup")
			// The restored cluster starts paused, so that it copies nothing before the test has looked.
			cluster.Run("background", "pause")
			cluster.Run("backup", backup)
			cluster.Run("background", "resume")

			oldNames := cluster.ListNames(harness.RoleData)
			retireCommand := append([]string{"node", "retire", "--wait"}, oldNames...)
			cluster.AddNodes(harness.RoleData, 3)
			cluster.Run(retireCommand...)
			cluster.WaitForStatus(func(status *wire.Status) error {
				for _, node := range status.DataNodes {
					if node.State == "retired" && node.BlobCount > 0 {
						return fmt.Errorf("%s still has %d blobs", node.Name, node.BlobCount)
					}
				}
				return nil
			})
			if !areOldNodesRunning {
				cluster.Kill(oldNames...)
			}

			cluster.Wipe("meta-1")
			cluster.Start("meta-1")
			cluster.Run("restore", backup)
			require.Contains(t, cluster.TryRun("collection", "on").Stderr, "only copies")
			require.Equal(t, wire.SafetyUnavailable, cluster.GetStatus().Safety)
			cluster.Run("background", "resume")
			if !areOldNodesRunning {
				cluster.WaitForState("data-4", "up")
				cluster.WaitForState("data-5", "up")
				cluster.WaitForState("data-6", "up")
				cluster.Run(retireCommand...)
			}
			cluster.WaitUntilSettled()
			cluster.Run("collection", "on")
			require.Equal(t, len(objects), cluster.WaitForCleanFsck().Objects)
			bucket.RequireObjects(objects)
		})
	}
}
