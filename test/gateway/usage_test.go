package gateway_test

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

func TestUsageCountsOnlyVerifiedKeysAndExistingBuckets(t *testing.T) {
	cluster, _ := startSmallCluster(t, harness.Options{})
	bucket, accessKeyID := cluster.OpenBucket("photos", "gateway-2"), cluster.GetLayout().AccessKeyID
	bucket.RequireObject("photo", bucket.PutRandomObject("photo", 100_000))
	forger := cluster.NewS3Client("gateway-2", func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(accessKeyID, "forged", "")
	})
	for _, name := range []string{"photos", "absent"} {
		_, err := forger.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: &name})
		require.Equal(t, http.StatusForbidden, harness.GetHTTPStatus(err))
	}
	// A request is counted after its response has been sent.
	harness.WaitUntil(t, func() error {
		count := cluster.ReadMetric("gateway-2", "photostore_gateway_key_requests_total", "(unverified)")
		if count < 2 {
			return fmt.Errorf("%g requests are unverified, expected 2", count)
		}
		for _, name := range []string{"sent", "received"} {
			metricName := "photostore_gateway_key_" + name + "_bytes_total"
			size := cluster.ReadMetric("gateway-2", metricName, accessKeyID, "photos")
			if size < 100_000 {
				return fmt.Errorf("%g bytes were %s, expected at least 100000", size, name)
			}
		}
		return nil
	})
	assert.Zero(t, cluster.ReadMetric("gateway-2", "photostore_gateway_key_requests_total", "absent"))
}

func TestSlowRequestIsLoggedWithItsPhasesAndItsDataNode(t *testing.T) {
	t.Parallel()
	cluster := harness.CreateCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, ReplicaCount: 1,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		for _, node := range layout.Nodes {
			if node.Name == "data-1" {
				const delay = 260 * time.Millisecond
				layout.Options.Arguments[node.Name] = harness.DelayNode(t, node.Role, node.Address, delay)
			}
		}
		return nil
	}))
	cluster.StartAll()
	bucket := cluster.CreateBucket("photos")
	harness.WaitUntil(t, func() error {
		bucket.RequireObject("photo", bucket.PutRandomObject("photo", 1000))
		for _, operation := range []string{"PutObject", "GetObject"} {
			line := regexp.MustCompile(`msg="slow request" .* operation=` + operation + ` bucket=photos key=photo ` +
				`admission_ms=\d+ .* data_ms=\d{3,} .* data_node=data-1 data_node_ms=\d{3,} access_key=\w+ status=200`)
			if !line.MatchString(cluster.ReadLog("gateway-1")) {
				return fmt.Errorf("the log of gateway-1 has no line that matches %s", line)
			}
		}
		return nil
	})
}
