package gateway

import (
	"math/rand/v2"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/gateway/requesttrace"
)

// phaseSampleInterval is the mean number of requests for each sample. All cores share the histograms, so observing
// every request would cost more than the rest of its metrics.
const phaseSampleInterval = 16

// phaseMetrics shows for what GETs and PUTs wait.
type phaseMetrics struct{ durations *prometheus.HistogramVec }

func newPhaseMetrics(factory promauto.Factory) phaseMetrics {
	return phaseMetrics{factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "photostore_gateway_phase_seconds",
		Help:    "Waits of a random sixteenth of the GETs and PUTs, in each phase that they have.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	}, []string{"method", "phase"})}
}

func (m phaseMetrics) sampleRequest(method string, trace *requesttrace.Trace) {
	if rand.N(phaseSampleInterval) != 0 || (method != http.MethodGet && method != http.MethodPut) {
		return
	}
	for phase := range requesttrace.PhaseCount {
		if duration := trace.GetDuration(phase); duration > 0 {
			m.durations.WithLabelValues(method, phase.String()).Observe(duration.Seconds())
		}
	}
}
