package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/telemetry"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/httpserver"
)

const otherMethod = "other"

type serverMetrics struct {
	requests, refusals *prometheus.CounterVec
	// methods resolves the labels of the common cases in advance. It is never modified.
	methods                  map[string]*methodMetrics
	receivedBytes, sentBytes prometheus.Counter
	evictions                prometheus.Counter
	droppedMutations         prometheus.Counter
}

type methodMetrics struct {
	label     string
	durations prometheus.Histogram
	successes prometheus.Counter
	// serverErrorCount counts the responses with a status of 500 or above except 501, for takeSample.
	serverErrorCount atomic.Uint64
}

func newServerMetrics(registerer prometheus.Registerer, observed *server) *serverMetrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	metrics := &serverMetrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "photostore_gateway_requests_total", Help: "S3 requests by HTTP method and status.",
		}, []string{"method", "status"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "photostore_gateway_refused_requests_total",
			Help: "Requests that got 503 SlowDown, by exhausted resource and access key.",
		}, []string{"resource", "access_key"}),
		methods:       map[string]*methodMetrics{},
		receivedBytes: newCounter("photostore_gateway_received_bytes_total", "Bytes of request bodies."),
		sentBytes:     newCounter("photostore_gateway_sent_bytes_total", "Bytes of response bodies."),
		evictions: newCounter("photostore_gateway_evicted_connections_total",
			"Connections closed because their client was slow or idle."),
		droppedMutations: newCounter("photostore_gateway_dropped_mutations_total",
			"Mutations dropped because the client had left."),
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "photostore_gateway_request_duration_seconds",
		Help:    "Time from the request header to the end of the response.",
		Buckets: listDurationBounds(),
	}, []string{"method"})
	for _, method := range []string{
		http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete, otherMethod,
	} {
		metrics.methods[method] = &methodMetrics{
			label: method, durations: durations.WithLabelValues(method).(prometheus.Histogram),
			successes: metrics.requests.WithLabelValues(method, "200"),
		}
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

func (m *serverMetrics) recordExchange(method string, finished httpserver.Summary, duration time.Duration) {
	byMethod := cmp.Or(m.methods[method], m.methods[otherMethod])
	byMethod.durations.Observe(duration.Seconds())
	if finished.Status == 0 || finished.Status == http.StatusOK {
		byMethod.successes.Inc()
	} else {
		m.requests.WithLabelValues(byMethod.label, strconv.Itoa(finished.Status)).Inc()
	}
	if finished.Status >= http.StatusInternalServerError && finished.Status != http.StatusNotImplemented {
		byMethod.serverErrorCount.Add(1)
	}
	m.sentBytes.Add(float64(finished.SentSize))
	if finished.ReceivedSize > 0 {
		m.receivedBytes.Add(float64(finished.ReceivedSize))
	}
}
