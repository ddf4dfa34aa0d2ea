// Package roundtrips_test counts the round trips for which a request waits in sequence. Every link,
// the client's included, passes a proxy that delays it, so the latency is a multiple of that delay.
//
//	go test ./test/roundtrips -run NONE -bench . -benchtime 1x
package roundtrips_test

import (
	"cmp"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/bench"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

const (
	oneWayDelay  = 10 * time.Millisecond
	requestRate  = 1000
	requestCount = 15 * requestRate
)

var (
	serverBinary = flag.String("server", "", "photostore binary to measure, instead of this checkout's")
	gatewayFlags = flag.String("gateway-flags", "", "further flags of the gateways, separated by spaces")
)

// startDelayedCluster moves each node to another loopback address, and puts a proxy at its own.
func startDelayedCluster(b *testing.B) *harness.Cluster {
	cluster := harness.CreateCluster(b, harness.Options{MetaNodeCount: 5})
	cluster.Dev.Executable = cmp.Or(*serverBinary, cluster.Dev.Executable)
	require.NoError(b, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.Options.Arguments = map[string][]string{
			string(harness.RoleGateway): append(strings.Fields(*gatewayFlags), "--cache-size=0"),
		}
		for _, node := range layout.Nodes {
			layout.Options.Arguments[node.Name] = harness.DelayNode(b, node.Role, node.Address, oneWayDelay)
		}
		return nil
	}))
	cluster.StartAll()
	return cluster
}

func BenchmarkRoundTrips(b *testing.B) {
	load := startDelayedCluster(b).StartLoad(harness.LoadOptions{
		Rate: requestRate, Mix: "get:60,put:8", Keys: "zipf:70,newest:20,uniform:10", Photos: 2000,
	})
	load.WaitForRequests(requestCount)
	summary := load.StopAndVerify()
	roundTripMilliseconds := float64((2 * oneWayDelay).Milliseconds())
	for _, operation := range []bench.Operation{bench.OperationGet, bench.OperationPut} {
		statistics := summary.Operations[operation]
		b.ReportMetric(statistics.P50/roundTripMilliseconds, fmt.Sprintf("%s-p50-round-trips", operation))
		b.ReportMetric(statistics.P99/roundTripMilliseconds, fmt.Sprintf("%s-p99-round-trips", operation))
	}
	b.ReportMetric(0, "ns/op")
}
