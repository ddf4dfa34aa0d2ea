package consensus

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replicatest"
)

// discardingMachine keeps only its position, so that a benchmark measures the driver alone.
type discardingMachine struct{ *replicatest.Machine }

func (m discardingMachine) Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error) {
	_, err := m.Machine.Apply(nil, position)
	return make([][]byte, len(proposals)), err
}

// startBenchmarkGroup runs all members in this process, with TLS and a log on the real disk.
func startBenchmarkGroup(b *testing.B, size int) *testGroup {
	g := startEmptyGroup(b, 0)
	for range size {
		directory := b.TempDir()
		machine, err := replicatest.Open(vfs.Default, directory)
		require.NoError(b, err)
		g.addNode(Config{
			FS: vfs.Default, Directory: filepath.Join(directory, "raft"), StateMachine: discardingMachine{machine},
		})
	}
	g.bootstrap()
	return g
}

// runClients calls operation b.N times from clientCount goroutines, and reports the latency and the
// CPU time of all members together.
func runClients(b *testing.B, clientCount int, operation func(context.Context) error) {
	latencies := make([]time.Duration, b.N)
	var nextIndex atomic.Int64
	var clients sync.WaitGroup
	cpuBefore := getCPUTime(b)
	b.ResetTimer()
	for range clientCount {
		clients.Go(func() {
			for index := nextIndex.Add(1); index <= int64(b.N); index = nextIndex.Add(1) {
				start := time.Now()
				if err := operation(b.Context()); err != nil {
					b.Error(err)
					return
				}
				latencies[index-1] = time.Since(start)
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	b.ReportMetric(float64((getCPUTime(b)-cpuBefore).Nanoseconds())/1e3/float64(b.N), "cpu-µs/op")
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkPropose(b *testing.B) {
	for _, size := range []int{3, 5} {
		g := startBenchmarkGroup(b, size)
		for _, clientCount := range []int{1, 16, 256} {
			b.Run(fmt.Sprintf("voters=%d/clients=%d", size, clientCount), func(b *testing.B) {
				leader, data := g.waitForLeader(), make([]byte, 256)
				runClients(b, clientCount, func(ctx context.Context) error {
					_, _, err := leader.Propose(ctx, data)
					return err
				})
			})
		}
	}
}

func BenchmarkReadBarrier(b *testing.B) {
	for _, size := range []int{3, 5} {
		g := startBenchmarkGroup(b, size)
		for _, clientCount := range []int{1, 64} {
			b.Run(fmt.Sprintf("voters=%d/leader/clients=%d", size, clientCount), func(b *testing.B) {
				runClients(b, clientCount, g.waitForLeader().ReadBarrier)
			})
			b.Run(fmt.Sprintf("voters=%d/follower/clients=%d", size, clientCount), func(b *testing.B) {
				follower := g.findFollower()
				g.waitUntil("the follower is ready", func() bool { return follower.CheckReady() == nil })
				runClients(b, clientCount, follower.ReadBarrier)
			})
		}
	}
}
