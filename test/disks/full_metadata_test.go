package disks_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestCompletelyFullMetadataDiskServesDeletes(t *testing.T) {
	t.Parallel()
	const unshare = "unshare --map-root-user --mount"
	if output, err := exec.Command("sh", "-c", unshare+" mount -t tmpfs tmpfs /tmp").CombinedOutput(); err != nil {
		t.Skipf("cannot mount in a user namespace: %v: %s", err, output)
	}
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 1000)
	cluster.Kill("meta-1")

	// The working directory keeps the original files reachable below the mount. Another file takes all free space.
	cluster.StartAfterShellCommand(fmt.Sprintf(`[ -n "$IS_UNSHARED" ] || IS_UNSHARED=1 exec %s "$0" "$@"
		cd %[2]q; mount -t tmpfs -o size=32m tmpfs %[2]q; cp -R . %[2]q; cd /
		cat /dev/zero >%[2]q/filler 2>/dev/null || true`, unshare, cluster.Dev.GetNodeDirectory("meta-1")), "meta-1")
	cluster.WaitForReadiness("meta-1")
	cluster.WaitUntilSettled()
	require.Contains(t, cluster.ReadLog("meta-1"), "removing the ballast file")
	require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
	_, err := bucket.GetObject(t.Context(), "photo")
	require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err), "%v", err)
	require.NotContains(t, cluster.ReadLog("meta-1"), "no space left on device")
}
