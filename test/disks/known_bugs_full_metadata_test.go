package disks_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

func TestKnownBugCompletelyFullMetadataDiskServesNoDelete(t *testing.T) {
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
	var violation error
	harness.WaitUntil(t, func() error {
		err := bucket.DeleteObject(t.Context(), "photo")
		if err != nil && strings.Contains(cluster.ReadLog("meta-1"), "no space left on device") {
			violation = errors.Join(errors.New("the metadata node has stopped for lack of space"), err)
			return nil
		}
		return err
	})
	knownbug.ExpectFailure(t, violation)
}
