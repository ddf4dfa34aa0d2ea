package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/telemetry"
	"photostore/internal/gateway/httpserver"
)

const otherMethod = "other"

// durationBounds has the upper bounds of the request duration buckets, in seconds.
var durationBounds = [...]float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 30}

// The indexes of methodMetrics.counters.
const (
	methodSuccesses = iota
	methodReceivedBytes
	methodSentBytes
	methodMicroseconds
	// methodFirstBucket begins the requests in each duration bucket. The last bucket has no bound.
	methodFirstBucket
	methodCounterCount = methodFirstBucket + len(durationBounds) + 1
)

// exchangeMetrics is the prometheus.Collector of what every request counts.
type exchangeMetrics struct {
	// methods is never modified.
	methods                                       map[string]*methodMetrics
	requests, durations, receivedBytes, sentBytes *prometheus.Desc
}

type methodMetrics struct {
	counters telemetry.Counters
	// otherStatuses maps the label of a status other than 200 to an *atomic.Uint64.
	otherStatuses sync.Map
	// serverErrorCount counts the responses with a status of 500 or above except 501, for takeSample.
	serverErrorCount atomic.Uint64
}

func newExchangeMetrics(registerer prometheus.Registerer) *exchangeMetrics {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc(name, help, labels, nil)
	}
	metrics := &exchangeMetrics{
		methods: map[string]*methodMetrics{},
		requests: describe("photostore_gateway_requests_total",
			"S3 requests by HTTP method and status.", "method", "status"),
		durations: describe("photostore_gateway_request_duration_seconds",
			"Time from the request header to the end of the response.", "method"),
		receivedBytes: describe("photostore_gateway_received_bytes_total", "Bytes of request bodies."),
		sentBytes:     describe("photostore_gateway_sent_bytes_total", "Bytes of response bodies."),
	}
	for _, method := range []string{
		http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete, otherMethod,
	} {
		metrics.methods[method] = &methodMetrics{counters: telemetry.NewCounters(methodCounterCount)}
	}
	if registerer != nil {
		registerer.MustRegister(metrics)
	}
	return metrics
}

// Describe implements prometheus.Collector.
func (m *exchangeMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *exchangeMetrics) Collect(metrics chan<- prometheus.Metric) {
	sendCounter := func(description *prometheus.Desc, value uint64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
	}
	sendCounter(m.receivedBytes, m.sumMethods(methodReceivedBytes))
	sendCounter(m.sentBytes, m.sumMethods(methodSentBytes))
	for method, byMethod := range m.methods {
		sendCounter(m.requests, byMethod.counters.Sum(methodSuccesses), method, "200")
		for status, count := range byMethod.otherStatuses.Range {
			sendCounter(m.requests, count.(*atomic.Uint64).Load(), method, status.(string))
		}
		counts, buckets := byMethod.countDurations(), map[float64]uint64{}
		for index, bound := range durationBounds {
			buckets[bound] = counts[index]
		}
		seconds := float64(byMethod.counters.Sum(methodMicroseconds)) / 1e6
		metrics <- prometheus.MustNewConstHistogram(m.durations, counts[len(durationBounds)], seconds, buckets, method)
	}
}

func (m *exchangeMetrics) sumMethods(counterIndex int) (total uint64) {
	for _, byMethod := range m.methods {
		total += byMethod.counters.Sum(counterIndex)
	}
	return total
}

func (m *exchangeMetrics) getMethodMetrics(method string) *methodMetrics {
	return cmp.Or(m.methods[method], m.methods[otherMethod])
}

// recordLimitedRequest replaces recordExchange for a request above a limit of its access key. That refusal is what
// the operator has asked for, so it does not count as a server error.
func (m *exchangeMetrics) recordLimitedRequest(method string) {
	m.getMethodMetrics(method).recordOtherStatus("limited")
}

func (m *exchangeMetrics) recordExchange(method string, finished httpserver.Summary, duration time.Duration) {
	byMethod, bucketIndex := m.getMethodMetrics(method), 0
	for seconds := duration.Seconds(); bucketIndex < len(durationBounds) && seconds > durationBounds[bucketIndex]; {
		bucketIndex++
	}
	shard := byMethod.counters.GetShard()
	shard[methodFirstBucket+bucketIndex].Add(1)
	shard[methodMicroseconds].Add(uint64(duration.Microseconds()))
	shard[methodReceivedBytes].Add(uint64(finished.ReceivedSize))
	shard[methodSentBytes].Add(uint64(finished.SentSize))
	if finished.Status == 0 || finished.Status == http.StatusOK {
		shard[methodSuccesses].Add(1)
	} else {
		byMethod.recordOtherStatus(strconv.Itoa(finished.Status))
	}
	if finished.Status >= http.StatusInternalServerError && finished.Status != http.StatusNotImplemented {
		byMethod.serverErrorCount.Add(1)
	}
}

func (m *methodMetrics) recordOtherStatus(label string) {
	count, isKnown := m.otherStatuses.Load(label)
	if !isKnown {
		count, _ = m.otherStatuses.LoadOrStore(label, new(atomic.Uint64))
	}
	count.(*atomic.Uint64).Add(1)
}

func (m *methodMetrics) countDurations() durationCounts {
	counts, total := make(durationCounts, len(durationBounds)+1), uint64(0)
	for index := range counts {
		total += m.counters.Sum(methodFirstBucket + index)
		counts[index] = total
	}
	return counts
}
