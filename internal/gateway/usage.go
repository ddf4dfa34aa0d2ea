package gateway

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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
	labels                             usageLabels
	requests, receivedBytes, sentBytes prometheus.Counter
}

// usageMetrics counts requests and bytes by access key and bucket.
type usageMetrics struct {
	requests, receivedBytes, sentBytes *prometheus.CounterVec

	mutex    sync.RWMutex
	counters map[usageLabels]*usageCounters
}

func newUsageMetrics(registerer prometheus.Registerer) *usageMetrics {
	newCounter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(registerer).NewCounterVec(
			prometheus.CounterOpts{Name: name, Help: help + " by access key and bucket."},
			[]string{"access_key", "bucket"})
	}
	return &usageMetrics{
		requests:      newCounter("photostore_gateway_key_requests_total", "S3 requests"),
		receivedBytes: newCounter("photostore_gateway_key_received_bytes_total", "Bytes of request bodies"),
		sentBytes:     newCounter("photostore_gateway_key_sent_bytes_total", "Bytes of response bodies"),
		counters:      map[usageLabels]*usageCounters{},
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
		m.counters[labels] = &usageCounters{
			labels: labels, requests: m.requests.WithLabelValues(labels.accessKey, labels.bucket),
			receivedBytes: m.receivedBytes.WithLabelValues(labels.accessKey, labels.bucket),
			sentBytes:     m.sentBytes.WithLabelValues(labels.accessKey, labels.bucket),
		}
	}
	return m.counters[labels]
}

func (c *usageCounters) recordExchange(finished httpserver.Summary) {
	c.requests.Inc()
	if finished.ReceivedSize > 0 {
		c.receivedBytes.Add(float64(finished.ReceivedSize))
	}
	if finished.SentSize > 0 {
		c.sentBytes.Add(float64(finished.SentSize))
	}
}
