package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/telemetry"
	"photostore/internal/gateway/admission"
)

type serverMetrics struct {
	*exchangeMetrics
	refusals         *prometheus.CounterVec
	evictions        prometheus.Counter
	droppedMutations prometheus.Counter
	phases           phaseMetrics
}

func newServerMetrics(registerer prometheus.Registerer, observed *server) *serverMetrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	metrics := &serverMetrics{
		exchangeMetrics: newExchangeMetrics(registerer),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "photostore_gateway_refused_requests_total",
			Help: "Requests that got 503 SlowDown, by exhausted resource and access key.",
		}, []string{"resource", "access_key"}),
		evictions: newCounter("photostore_gateway_evicted_connections_total",
			"Connections closed because their client was slow or idle."),
		droppedMutations: newCounter("photostore_gateway_dropped_mutations_total",
			"Mutations dropped because the client had left."),
		phases: newPhaseMetrics(factory),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "photostore_gateway_connections", Help: "Open client connections."},
		func() float64 { return float64(observed.sockets.countSockets()) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "photostore_gateway_spool_bytes", Help: "Bytes of slow transfers on disk."},
		func() float64 { return float64(observed.sockets.spool.GetUsedSize()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_gateway_transfer_memory_utilization", Help: "Share of the transfer memory that is reserved.",
	}, func() float64 { return observed.memory.GetUtilization() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_gateway_cpu_saturated", Help: "1 while the gateway's cores are fully used.",
	}, func() float64 {
		return telemetry.EncodeFlag(observed.saturation.isSaturated.Load())
	})
	return metrics
}

// newRefusalRecorder returns an admission.Config.RecordRefusals. Only access keys that exist have
// a queue, so they bound the number of series.
func (m *serverMetrics) newRefusalRecorder(resource string) func(queueName string, count int) {
	// The metric is exported before the first refusal.
	m.refusals.WithLabelValues(resource, admission.Unverified)
	return func(queueName string, count int) { m.refusals.WithLabelValues(resource, queueName).Add(float64(count)) }
}
