package disasters

import (
	"fmt"
	"testing"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// Of the three metadata nodes, only meta-2 is in zone-2. The restart of another one makes the next start a cold one.
func TestMemberRestartsWhileOneOfTwoZonesIsDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{GatewayCount: 1, PartitionCount: 16, ZoneCount: 2})
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("before/", 10, 100)
	cluster.Kill("meta-2", "data-2", "data-4", "data-6")
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if log := status.LogNodes; log.IsChanging || len(log.Nodes) != 3 {
			return fmt.Errorf("the log nodes are %+v, expected those of zone-1", log)
		}
		return nil
	})
	// Its frame is the first that only the new set has stored.
	harness.WaitUntil(t, func() error { return bucket.PutObject(t.Context(), "during", []byte("content")) })

	cluster.Kill("meta-3")
	cluster.Start("meta-3")
	harness.WaitUntil(t, func() error { return bucket.PutObject(t.Context(), "after", []byte("content")) })
	bucket.RequireObjects(objects)
}
