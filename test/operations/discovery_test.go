package operations

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/telemetry"
	"photostore/internal/cluster/rpc"
	"photostore/test/harness"
)

// discoverTargets returns the address that promtool finds for each node name.
func discoverTargets(t *testing.T, configurationPath, token string) map[string]string {
	output := harness.RequireSuccess(t, harness.NewCommand(t, nil,
		"promtool", "check", "service-discovery", "--timeout=1s", configurationPath, "photostore"))
	var targets []struct{ Labels map[string]string }
	require.NoError(t, json.Unmarshal([]byte(output), &targets), output)
	addresses := map[string]string{}
	for _, target := range targets {
		addresses[target.Labels["node_name"]] = target.Labels["instance"]
		require.Equal(t, token, target.Labels["__param_"+telemetry.TokenParameter])
	}
	return addresses
}

// startDiscovery runs the command with a read-only credential. It returns a function that waits until
// the shipped configuration of Prometheus finds every node of cluster.
func startDiscovery(t *testing.T, cluster *harness.Cluster) (waitForAllTargets func()) {
	directory := t.TempDir()
	credentialPath := filepath.Join(directory, "read-only")
	configurationPath := filepath.Join(directory, "prometheus.yml")
	cluster.Run("secret", "--read-only-from", cluster.Dev.GetSecretPath(), credentialPath)
	url, _ := startHTTPCommand(t, cluster, "discovery", "--listen=127.0.0.1:0", "--secret-file", credentialPath)
	configuration := strings.Replace(readText(t, prometheusPath), "http://127.0.0.1:8002/targets", url, 1)
	require.Contains(t, configuration, url)
	require.NoError(t, os.WriteFile(configurationPath, []byte(configuration), 0o600))
	credentials, err := rpc.LoadCredentials(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	token, expected := credentials.DeriveMetricsTokens()[0], map[string]string{}
	for _, node := range cluster.GetLayout().Nodes {
		expected[node.Name] = node.MonitorAddress
	}
	return func() {
		harness.WaitUntil(t, func() error {
			if found := discoverTargets(t, configurationPath, token); !maps.Equal(found, expected) {
				return fmt.Errorf("promtool finds %v, expected %v", found, expected)
			}
			return nil
		})
	}
}

// The console and the discovery share a cluster, because both follow the same loss of a zone.
func TestConsoleAndDiscoveryFollowTheLossOfAZone(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 2, ZoneCount: 3})
	// A wildcard address is reported with the host that reaches the metadata nodes.
	_, port, err := net.SplitHostPort(cluster.GetNode("gateway-1").MonitorAddress)
	require.NoError(t, err)
	cluster.Kill("gateway-1")
	cluster.SetArguments("gateway-1", "--monitor-listen=:"+port)
	cluster.Start("gateway-1")
	cluster.WaitForReadiness("gateway-1")
	waitForAllTargets := startDiscovery(t, cluster)
	waitForAllTargets()

	load := cluster.StartLoad(harness.LoadOptions{Rate: 50})
	page := openPage(t, startConsole(t, cluster))
	page.waitForText("#zones", `zone-2\s+1 of 1\s+1\s+1\s+[1-9]`)
	page.waitForText("#keys", cluster.GetLayout().AccessKeyID+`\s+[1-9]`)
	load.Stop()

	// The gateway is a webhook that refuses every event.
	cluster.Run("notify", "add", "refusing", "--webhook", "http://"+cluster.GetNode("gateway-1").Address)
	bucket := cluster.CreateBucket("photos")
	_, err = bucket.Client.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: &bucket.Name,
		NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{{
			QueueArn: new("arn:photostore:sqs::refusing:webhook"), Events: []types.Event{"s3:ObjectCreated:*"},
		}}},
	})
	require.NoError(t, err)
	bucket.PutRandomObjects("photo-", 3, 1000)
	page.waitForText("#events", `refusing\s+failing\s.*\s[1-9]\d*\s*$`)
	page.saveScreenshot("zones")

	cluster.Kill("meta-2", "data-2", "gateway-2")
	page.waitForText("#zones", `zone-2\s+0 of 1\s+0\s+0\s`)
	waitForAllTargets()
}
