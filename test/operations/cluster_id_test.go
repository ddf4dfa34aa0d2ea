package operations

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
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

func TestWrongClusterIDOrSecretIsNoOutage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	harness.WaitUntil(t, func() error {
		output := cluster.TryRun("status", "--cluster-id=00000000000000ab").Stdout
		require.NotContains(t, output, "REFUSED")
		if !strings.Contains(output, "UNKNOWN: the metadata nodes belong to another cluster") {
			return fmt.Errorf("the status is %q", output)
		}
		return nil
	})

	// The process trusts the members, but identifies itself with a secret that they lack.
	secret, err := os.ReadFile(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, append([]byte(rpc.GenerateSecret()+"\n"), secret...), 0o600))
	harness.WaitUntil(t, func() error {
		result := cluster.TryRun("status", "--secret-file", path)
		if !strings.Contains(result.Stderr, "wrong cluster secret") {
			return fmt.Errorf("the result is %+v", result)
		}
		return nil
	})
}

func TestRunningConsoleNamesItsRevokedCredential(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	path := filepath.Join(t.TempDir(), "read-only")
	cluster.Run("secret", "--read-only-from", cluster.Dev.GetSecretPath(), path)
	url, _ := startHTTPCommand(t, cluster, "console", "--secret-file", path)
	cluster.KillAll()
	require.NoError(t, os.WriteFile(cluster.Dev.GetSecretPath(), []byte(rpc.GenerateSecret()), 0o600))
	cluster.Start("meta-1")
	harness.WaitUntil(t, func() error {
		if _, body := fetchPage(t, url+"status"); !strings.Contains(body, "is wrong or revoked") {
			return fmt.Errorf("the status is %s", body)
		}
		return nil
	})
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
