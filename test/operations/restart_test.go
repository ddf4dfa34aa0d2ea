package operations

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// startBalancedLoad starts a cluster, and load through a balancer that obeys /readyz and never retries.
func startBalancedLoad(t *testing.T) (*harness.Cluster, *harness.Load) {
	cluster := harness.StartCluster(t, harness.Options{
		DataNodeCount: 4, Arguments: map[string][]string{"gateway": {"--drain-delay=" + drainDelay.String()}},
	})
	gateways := cluster.GetLayout().ListNodes(harness.RoleGateway)
	transport := &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	t.Cleanup(transport.CloseIdleConnections)
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Transport: &balancingTransport{transport: transport, gateways: gateways},
		Rewrite:   func(*httputil.ProxyRequest) {},
	})
	t.Cleanup(balancer.Close)
	return cluster, cluster.StartLoad(harness.LoadOptions{Rate: 200, Endpoints: []string{balancer.URL}})
}

// restartEveryNode follows the rolling restart of docs/upgrade.md.
func restartEveryNode(t *testing.T, cluster *harness.Cluster, load *harness.Load) {
	for _, name := range cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway) {
		signalledAt := time.Now()
		cluster.Terminate(name)
		if cluster.GetNode(name).Role == harness.RoleGateway {
			require.GreaterOrEqual(t, time.Since(signalledAt), drainDelay, "%s stopped early", name)
		}
		load.WaitForRequests(20)
		cluster.Start(name)
		cluster.WaitForReadiness(name)
		cluster.WaitForStatus(func(status *statusapi.Status) error {
			if status.Safety != statusapi.SafetySafe {
				return fmt.Errorf("after the restart of %s the safety is %s", name, status.Safety)
			}
			return nil
		})
		load.WaitForRequests(20)
	}
}

func TestRollingRestartOfEveryRoleCausesNoClientError(t *testing.T) {
	t.Parallel()
	cluster, load := startBalancedLoad(t)
	restartEveryNode(t, cluster, load)
	load.StopAndVerify()
	for _, name := range cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway) {
		require.Contains(t, cluster.ReadLog(name), "msg=stopped", "%s did not drain", name)
	}
}

func TestGatewayServesNewConnectionsDuringItsDrainDelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1,
		Arguments: map[string][]string{"gateway": {"--drain-delay=1h"}},
	})
	content := cluster.CreateBucket("photos").PutRandomObject("photo", 1000)
	gateway := cluster.GetNode("gateway-1")
	require.NoError(t, cluster.Dev.SignalNode(gateway, syscall.SIGTERM))
	harness.WaitUntil(t, func() error {
		if (&balancingTransport{transport: &http.Transport{DisableKeepAlives: true}}).isReady(gateway) {
			return errors.New("the gateway is still ready")
		}
		return nil
	})
	for range 100 {
		cluster.OpenBucket("photos", gateway.Name).RequireObject("photo", content)
	}
}

func TestClusterSecretRotatesByRestartsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, load := startBalancedLoad(t)
	content, err := os.ReadFile(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	oldSecret, newSecret := string(content), cluster.Run("secret")
	for _, secrets := range []string{oldSecret + newSecret, newSecret + oldSecret, newSecret} {
		require.NoError(t, os.WriteFile(cluster.Dev.GetSecretPath(), []byte(secrets), 0o600))
		restartEveryNode(t, cluster, load)
	}
	load.StopAndVerify()

	oldPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(oldPath, content, 0o600))
	result := cluster.TryRun("status", "--secret-file", oldPath)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "wrong cluster secret")
}
