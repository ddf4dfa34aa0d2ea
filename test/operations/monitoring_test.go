package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const (
	alertsPath     = "../../deploy/prometheus/alerts.yml"
	prometheusPath = "../../deploy/prometheus/prometheus.yml"
	dashboardPath  = "../../deploy/grafana/dashboard.json"
)

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// listExportedNames returns the names of all series of all nodes.
func listExportedNames(cluster *harness.Cluster) map[string]bool {
	names := map[string]bool{}
	for _, node := range cluster.GetLayout().Nodes {
		for name, family := range cluster.ScrapeMetrics(node.Name) {
			names[name] = true
			if family.GetType() == dto.MetricType_HISTOGRAM {
				names[name+"_bucket"] = true
			}
		}
	}
	return names
}

func TestEveryMetricInTheRulesDashboardAndManualIsExported(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, FlashBytes: 1 << 20, LogBytes: 16 << 20,
	})
	bucket := cluster.CreateBucket("photos")
	bucket.RequireObject("photo", bucket.PutRandomObject("photo", 1000))
	_, err := bucket.GetObject(t.Context(), "missing")
	require.Error(t, err)
	cluster.Run("notify", "add", "unused", "--webhook", "http://"+cluster.GetNode("gateway-1").Address)
	harness.WaitUntil(t, func() error {
		if cluster.ScrapeMetrics("meta-1")["photostore_events_delivered_total"] == nil {
			return errors.New("the leader has not started the delivery")
		}
		return nil
	})
	cluster.Run("bucket", "quota", "photos", "--size", "1GB")
	exported := listExportedNames(cluster)

	pages, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	pattern, nameCount := regexp.MustCompile(`photostore_[a-z0-9_]+\*?`), 0
	for _, path := range append(pages, alertsPath, dashboardPath) {
		for _, name := range pattern.FindAllString(readText(t, path), -1) {
			if !strings.HasSuffix(name, "*") {
				require.True(t, exported[name], "%s names %s, which no node exports", path, name)
				nameCount++
			}
		}
	}
	require.Greater(t, nameCount, 50)
}

func TestPromtoolAcceptsTheRulesAndTheDashboardQueries(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readText(t, dashboardPath)), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for panelIndex, panel := range dashboard.Panels {
		for index, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: query_%d_%d, expr: %q}\n",
				panelIndex, index, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	require.Contains(t, rules, "photostore_")
	queriesPath := filepath.Join(t.TempDir(), "queries.yml")
	require.NoError(t, os.WriteFile(queriesPath, []byte(rules), 0o600))
	harness.RequireSuccess(t, harness.NewCommand(t, nil, "promtool", "check", "rules", alertsPath, queriesPath))
	harness.RequireSuccess(t, harness.NewCommand(t, nil, "promtool", "check", "config", prometheusPath))
	harness.RequireSuccess(t, harness.NewCommand(t, nil, "promtool", "test", "rules", "testdata/alerts_test.yml"))
}

func TestLogsAreStructuredWithRequestIDsAndNoSecrets(t *testing.T) {
	t.Parallel()
	flags := []string{"--json", "--log-level=debug"}
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, Arguments: map[string][]string{
			"meta": flags, "data": flags, "gateway": flags,
		},
	})
	bucket := cluster.CreateBucket("photos")
	const key = "first line\nsecond line"
	bucket.PutRandomObject(key, 1000)
	presigned, err := s3.NewPresignClient(bucket.Client).PresignGetObject(t.Context(), &s3.GetObjectInput{
		Bucket: &bucket.Name, Key: new("missing"),
	})
	require.NoError(t, err)
	statusCode, _ := fetchPage(t, presigned.URL)
	require.Equal(t, http.StatusNotFound, statusCode)

	cluster.Terminate(cluster.ListNames(harness.RoleData)...)
	_, err = bucket.GetObject(t.Context(), key)
	failure, isResponse := errors.AsType[*awshttp.ResponseError](err)
	require.True(t, isResponse, "%v", err)
	require.Equal(t, http.StatusServiceUnavailable, failure.HTTPStatusCode())
	require.NoError(t, cluster.Dev.Stop(t.Context()))

	_, signature, _ := strings.Cut(presigned.URL, "X-Amz-Signature=")
	secrets := []string{
		strings.TrimSpace(readText(t, cluster.Dev.GetSecretPath())),
		cluster.GetLayout().SecretAccessKey, signature[:64],
	}
	keysByRequestID := map[string]string{}
	for _, node := range cluster.GetLayout().Nodes {
		for line := range strings.Lines(cluster.ReadLog(node.Name)) {
			var record struct {
				Node, Key string
				RequestID string `json:"request_id"`
			}
			require.NoError(t, json.Unmarshal([]byte(line), &record), line)
			require.Equal(t, node.Name, record.Node)
			keysByRequestID[record.RequestID] = record.Key
			for _, secret := range secrets {
				require.NotContains(t, line, secret)
			}
		}
	}
	require.Equal(t, key, keysByRequestID[failure.ServiceRequestID()])
}
