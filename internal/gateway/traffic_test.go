package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/httpserver"
)

func TestTrafficCoversOnlyTheWindow(t *testing.T) {
	metrics, start := newServerMetrics(nil, nil), time.Now()
	var window trafficWindow
	require.Zero(t, window.addSample(metrics.takeSample(start)))

	for range 90 {
		metrics.recordExchange(http.MethodGet, httpserver.Summary{SentSize: 1000}, 2*time.Millisecond)
	}
	for range 10 {
		metrics.recordExchange(http.MethodHead, httpserver.Summary{Status: http.StatusNotFound}, 70*time.Millisecond)
	}
	metrics.recordExchange(http.MethodPut, httpserver.Summary{Status: http.StatusServiceUnavailable}, time.Minute)
	traffic := window.addSample(metrics.takeSample(start.Add(2 * time.Second)))
	require.InDelta(t, 50, traffic.Reads.PerSecond, 1e-9)
	require.InDelta(t, 1+1.5*50/90, traffic.Reads.P50Milliseconds, 1e-9)
	require.InDelta(t, 95, traffic.Reads.P99Milliseconds, 1e-9)
	require.InDelta(t, 30000, traffic.Writes.P99Milliseconds, 1e-9)
	require.InDelta(t, 0.5, traffic.ErrorsPerSecond, 1e-9)
	require.InDelta(t, 0.5, traffic.Writes.ErrorsPerSecond, 1e-9)
	require.Zero(t, traffic.Reads.ErrorsPerSecond)
	require.InDelta(t, 45000, traffic.SentBytesPerSecond, 1e-9)

	for index := range trafficSampleCount {
		require.NotZero(t, traffic)
		traffic = window.addSample(metrics.takeSample(start.Add(time.Duration(3+index) * time.Second)))
	}
	require.Zero(t, traffic)
}
