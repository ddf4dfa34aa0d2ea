package operations

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestEveryRoleAndCommandRefusesAnotherClusterID(t *testing.T) {
	t.Parallel()
	const otherID, refusal = "--cluster-id=00000000000000ab", "--cluster-id is 00000000000000ab"
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	id := cluster.GetStatus().ClusterID
	require.Len(t, id, 16)
	require.Contains(t, cluster.Dev.ListEnvironment(cluster.GetLayout()), "PHOTOSTORE_CLUSTER_ID="+id)
	require.Contains(t, cluster.TryRun("status", "--cluster-id=photos").Stderr, "16 hexadecimal digits")
	require.Contains(t, cluster.TryRun("init").Stderr, "names an existing cluster")

	cluster.Wipe("data-3") // A new disk would join any cluster.
	cluster.Terminate("gateway-1")
	cluster.SetArguments("gateway-1", otherID)
	cluster.SetArguments("data-3", otherID)
	cluster.Start("gateway-1", "data-3")
	for _, command := range [][]string{
		{"key", "create", "app", "--read=*"}, {"backup", "--allow-stale", t.TempDir()},
	} {
		require.Contains(t, cluster.TryRun(append(command, otherID)...).Stderr, refusal, command)
	}
	require.NotContains(t, cluster.Run("key", "list"), "app")
	for _, name := range []string{"gateway-1", "data-3"} {
		harness.WaitUntil(t, func() error {
			response, err := http.Get("http://" + cluster.GetNode(name).MonitorAddress + "/readyz")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			require.NotEqual(t, http.StatusOK, response.StatusCode, name)
			if reason, _ := io.ReadAll(response.Body); !strings.Contains(string(reason), refusal) {
				return fmt.Errorf("%s is not ready because of %q", name, reason)
			}
			return nil
		})
	}
	harness.WaitUntil(t, func() error {
		if !strings.Contains(cluster.ReadLog("gateway-1"), refusal) {
			return errors.New("the log of gateway-1 does not name the cause")
		}
		return nil
	})
	cluster.WaitForState("data-3", "down")

	cluster.SetArguments("meta-2", otherID)
	added := cluster.GetNode(cluster.AddNodes(harness.RoleMeta, 1)[0])
	require.Contains(t, cluster.TryRun("member", "add", added.Address).Stderr, refusal)

	cluster.Terminate("meta-1")
	cluster.SetArguments("meta-1", otherID)
	cluster.Start("meta-1")
	cluster.WaitForExit("meta-1")
	require.Contains(t, cluster.ReadLog("meta-1"), refusal)
}

// The empty metadata nodes have no ID, so only the command knows which cluster the operator means.
func TestRestoreRefusesTheBackupOfAnotherClusterID(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", backup)
	cluster.WaitUntilRecoverable()
	cluster.SetArguments("meta-1", "--cluster-id=")
	cluster.WipeMetadata()
	for _, command := range [][]string{{"restore", "--accept-loss", backup}, {"restore", backup}, {"restore"}} {
		result := cluster.TryRun(append(command, "--cluster-id=00000000000000ab")...)
		require.Contains(t, result.Stderr, "--cluster-id is 00000000000000ab", command)
	}
	require.Contains(t, cluster.Run("restore"), "Restored the exact index")
}
