package gateway

import (
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/telemetry"
	"photostore/internal/gateway/httpserver"
)

const (
	// maxUsageSeries bounds the pairs of an access key and a bucket. Later pairs count as otherUsage.
	maxUsageSeries = 1000
	otherUsage     = "(other)"
)

// usageLabels has only names that exist in the index: a verified access key, and a bucket or the empty string.
type usageLabels struct{ accessKey, bucket string }

type usageCounters struct {
	labels usageLabels
	values telemetry.Counters
}

// The indexes of usageCounters.values.
const (
	usageRequests = iota
	usageReceivedBytes
	usageSentBytes
	usageCounterCount
)

// usageMetrics counts requests and bytes by access key and bucket.
type usageMetrics struct {
	descriptions [usageCounterCount]*prometheus.Desc

	mutex    sync.RWMutex
	counters map[usageLabels]*usageCounters
}

func newUsageMetrics(registerer prometheus.Registerer) *usageMetrics {
	describe := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc(name, help+" by access key and bucket.", []string{"access_key", "bucket"}, nil)
	}
	metrics := &usageMetrics{counters: map[usageLabels]*usageCounters{}, descriptions: [...]*prometheus.Desc{
		usageRequests:      describe("photostore_gateway_key_requests_total", "S3 requests"),
		usageReceivedBytes: describe("photostore_gateway_key_received_bytes_total", "Bytes of request bodies"),
		usageSentBytes:     describe("photostore_gateway_key_sent_bytes_total", "Bytes of response bodies"),
	}}
	if registerer != nil {
		registerer.MustRegister(metrics)
	}
	return metrics
}

// Describe implements prometheus.Collector.
func (m *usageMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range m.descriptions {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (m *usageMetrics) Collect(metrics chan<- prometheus.Metric) {
	m.mutex.RLock()
	series := slices.Collect(maps.Values(m.counters))
	m.mutex.RUnlock()
	for _, counters := range series {
		for index, description := range m.descriptions {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue,
				float64(counters.values.Sum(index)), counters.labels.accessKey, counters.labels.bucket)
		}
	}
}

// getCounters returns previous, which may be nil, if that has the same labels.
func (m *usageMetrics) getCounters(labels usageLabels, previous *usageCounters) *usageCounters {
	if previous != nil && previous.labels == labels {
		return previous
	}
	m.mutex.RLock()
	found := m.counters[labels]
	m.mutex.RUnlock()
	if found != nil {
		return found
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.counters[labels] == nil && len(m.counters) >= maxUsageSeries {
		labels = usageLabels{otherUsage, otherUsage}
	}
	if m.counters[labels] == nil {
		m.counters[labels] = &usageCounters{labels: labels, values: telemetry.NewCounters(usageCounterCount)}
	}
	return m.counters[labels]
}

func (c *usageCounters) recordExchange(finished httpserver.Summary) {
	shard := c.values.GetShard()
	shard[usageRequests].Add(1)
	shard[usageReceivedBytes].Add(uint64(finished.ReceivedSize))
	shard[usageSentBytes].Add(uint64(finished.SentSize))
}
