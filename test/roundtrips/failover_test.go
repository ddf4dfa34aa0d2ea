package roundtrips_test

import (
	"testing"
	"time"

	"photostore/internal/ops/bench"
	"photostore/test/harness"
)

// BenchmarkFrozenLeader freezes and resumes the metadata leader four times, and reports the worst second.
func BenchmarkFrozenLeader(b *testing.B) {
	const phaseDuration = 2 * time.Second
	cluster := startDelayedCluster(b)
	load := cluster.StartLoad(harness.LoadOptions{
		Rate: requestRate, Mix: "get:60,put:8", Keys: "zipf:70,newest:20,uniform:10", Photos: 500,
	})
	load.WaitForRequests(2 * requestRate)
	for range 4 {
		leader := cluster.GetStatus().Leader
		cluster.Pause(leader)
		time.Sleep(phaseDuration)
		cluster.Resume(leader)
		time.Sleep(phaseDuration)
	}
	summary := load.StopAndVerify()
	for _, operation := range []bench.Operation{bench.OperationGet, bench.OperationPut} {
		b.ReportMetric(summary.Operations[operation].P50, string(operation)+"-p50-ms")
		b.ReportMetric(summary.Operations[operation].WorstSecondP99, string(operation)+"-worst-second-p99-ms")
	}
	b.ReportMetric(0, "ns/op")
}
