package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/requesttrace"
)

func TestPhaseMetricsSampleTheWaitsOfGetsAndPuts(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	metrics := newPhaseMetrics(promauto.With(registry))
	var trace requesttrace.Trace
	trace.RecordDuration(requesttrace.Commit, 3*time.Millisecond)
	for range 1000 * phaseSampleInterval {
		metrics.sampleRequest(http.MethodPut, &trace)
		metrics.sampleRequest("PATCH", &trace)
	}
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families[0].GetMetric(), 1)
	series := families[0].GetMetric()[0]
	require.Equal(t, "commit", series.GetLabel()[1].GetValue())
	sampleCount := float64(series.GetHistogram().GetSampleCount())
	require.InDelta(t, 1000, sampleCount, 300, "the standard deviation is 31")
	require.InDelta(t, 0.003, series.GetHistogram().GetSampleSum()/sampleCount, 1e-9)
}
