package datanode

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGetBlob reads from the page cache over loopback TLS. cpu-ns/op covers both ends.
func BenchmarkGetBlob(b *testing.B) {
	for _, test := range []struct{ size, callerCount int }{
		{4 << 10, 1}, {4 << 10, 8}, {4 << 10, 128}, {2 << 20, 1}, {2 << 20, 8},
	} {
		b.Run(fmt.Sprintf("size=%d/callers=%d", test.size, test.callerCount), func(b *testing.B) {
			c, data := newTestCluster(b), make([]byte, test.size)
			c.startNode("")
			put := c.newPutRequest(data)
			_, err := c.putBlob(put, data)
			require.NoError(b, err)
			request := &wire.GetBlobRequest{DiskID: put.DiskID, ID: put.ID, CRC: put.CRC, Length: uint32(test.size)}
			method, address := wire.MethodGetBlob, c.getHeartbeat().Registration.Address
			if test.size >= wire.BulkPayloadSize {
				method = method.WithLane(rpc.LaneBulk)
			}
			var callers sync.WaitGroup
			var startedCount atomic.Int64
			b.ReportAllocs()
			b.ResetTimer()
			start := getProcessCPUTime(b)
			for range test.callerCount {
				callers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						_, payload, err := method.CallWithPayload(b.Context(), c.client, address, request, nil)
						if err != nil {
							b.Error(err)
						}
						payload.Release()
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}
