// Package roundtrips_test counts the round trips for which a request waits in sequence. Every link,
// the client's included, passes a proxy that delays it, so the latency is a multiple of that delay.
//
//	go test ./test/roundtrips -run NONE -bench . -benchtime 1x
package roundtrips_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/wait"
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

// copyDelayed delivers each chunk of source oneWayDelay after it arrived.
func copyDelayed(destination, source net.Conn) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for data := make([]byte, 64<<10); ; {
			count, err := source.Read(data)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), data[:count]...), time.Now().Add(oneWayDelay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		_, _ = destination.Write(next.data) // The opposite direction's read fails too, and closes source.
	}
}

// forwardConnection waits for the node to listen, because its peers have already seen a listener.
func forwardConnection(ctx context.Context, accepted net.Conn, upstreamAddress string) {
	upstream, err := net.Dial("tcp", upstreamAddress)
	for err != nil && wait.Sleep(ctx, oneWayDelay) == nil {
		upstream, err = net.Dial("tcp", upstreamAddress)
	}
	if err != nil {
		_ = accepted.Close()
		return
	}
	go copyDelayed(upstream, accepted)
	copyDelayed(accepted, upstream)
}

func startProxy(b *testing.B, address, upstreamAddress string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(b, err)
	context.AfterFunc(b.Context(), func() { _ = listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(b.Context(), accepted, upstreamAddress)
		}
	}()
}

// startDelayedCluster moves each node to another loopback address, and puts a proxy at its own.
func startDelayedCluster(b *testing.B) *harness.Cluster {
	cluster := harness.CreateCluster(b, harness.Options{MetaNodeCount: 5})
	cluster.Dev.Executable = cmp.Or(*serverBinary, cluster.Dev.Executable)
	require.NoError(b, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.Options.Arguments = map[string][]string{
			string(harness.RoleGateway): append(strings.Fields(*gatewayFlags), "--cache-size=0"),
		}
		for _, node := range layout.Nodes {
			listenAddress := strings.Replace(node.Address, "127.0.0.1", "127.0.0.2", 1)
			arguments := []string{"--listen=" + listenAddress}
			if node.Role != harness.RoleGateway {
				arguments = append(arguments, "--advertise="+node.Address)
			}
			layout.Options.Arguments[node.Name] = arguments
			startProxy(b, node.Address, listenAddress)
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
