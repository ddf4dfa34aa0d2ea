package disks_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestCompletelyFullMetadataDiskServesDeletes(t *testing.T) {
	t.Parallel()
	skipUnlessMountsWork(t)
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 1000)
	cluster.Kill("meta-1")

	startOnSmallDisk(cluster, "meta-1", 32<<20,
		fmt.Sprintf("cat /dev/zero >%q/filler 2>/dev/null || true", cluster.Dev.GetNodeDirectory("meta-1")))
	cluster.WaitForReadiness("meta-1")
	cluster.WaitUntilSettled()
	require.Contains(t, cluster.ReadLog("meta-1"), "removing the ballast file")
	require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
	_, err := bucket.GetObject(t.Context(), "photo")
	require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err), "%v", err)
	require.NotContains(t, cluster.ReadLog("meta-1"), "no space left on device")
}
