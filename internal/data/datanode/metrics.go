package datanode

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/telemetry"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/diskqueue"
)

type metrics struct {
	reads, writes       requestMetrics
	corruptBlobs        prometheus.Counter
	servedBackfillBytes prometheus.Counter
}

// requestMetrics are the series of one operation.
type requestMetrics struct {
	latency prometheus.Observer
	bytes   prometheus.Counter
	errors  *prometheus.CounterVec
}

func (m *requestMetrics) record(latency time.Duration, bytes int, err error) {
	if err != nil {
		m.errors.WithLabelValues(string(model.CodeOf(err))).Inc()
		return
	}
	m.latency.Observe(latency.Seconds())
	m.bytes.Add(float64(bytes))
}

// recordRefusal counts a blob request that the transport has refused.
func (m *metrics) recordRefusal(method string, refusal error) {
	switch method {
	case wire.MethodGetBlob.Name:
		m.reads.record(0, 0, refusal)
	case wire.MethodPutBlob.Name:
		m.writes.record(0, 0, refusal)
	}
}

func newMetrics(registerer prometheus.Registerer, store *blobstore.Store, queue *diskqueue.Queue) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(blobstore.Usage) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(getValue(store.GetUsage()))
		})
	}
	addGauge("photostore_data_blobs", "Stored blobs of objects.",
		func(usage blobstore.Usage) int64 { return usage.Blobs - usage.RecoveryBlobs })
	addGauge("photostore_data_blob_bytes", "Size of the stored blobs of objects.",
		func(usage blobstore.Usage) int64 { return usage.Bytes - usage.RecoveryBytes })
	addGauge("photostore_data_corrupt_blobs", "Stored blobs that failed a verification and are not repaired yet.",
		func(usage blobstore.Usage) int64 { return usage.CorruptBlobs })
	addGauge("photostore_data_garbage_bytes", "Space that compaction can reclaim.",
		func(usage blobstore.Usage) int64 { return usage.GarbageBytes })
	addGauge("photostore_data_unerased_bytes", "Size of the deleted records that wait for their erasure.",
		func(blobstore.Usage) int64 { return store.CountUnerasedBytes() })
	addGauge("photostore_data_capacity_bytes", "Capacity of the disk, without the headroom for compaction.",
		func(usage blobstore.Usage) int64 { return usage.CapacityBytes })
	addGauge("photostore_data_available_bytes", "Space left for new blobs.",
		func(usage blobstore.Usage) int64 { return usage.AvailableBytes })
	addGauge("photostore_data_disk_failed", "1 if the disk has failed.", func(usage blobstore.Usage) int64 {
		return int64(telemetry.EncodeFlag(usage.Failure != nil))
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_background_share", Help: "Share of the disk's time that background work takes.",
	}, func() float64 {
		shares := queue.GetUtilization()
		return shares[diskqueue.Urgent] + shares[diskqueue.Erasure] +
			shares[diskqueue.Repair] + shares[diskqueue.Routine]
	})
	for class := range queue.GetUtilization() {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "photostore_data_disk_utilization", Help: "Share of the disk's time, by class of work.",
			ConstLabels: prometheus.Labels{"class": diskqueue.Class(class).String()},
		}, func() float64 { return queue.GetUtilization()[class] })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_data_disk_queue_seconds", Help: "Expected wait of a new read for the disk.",
	}, func() float64 { return queue.GetQueueTime().Seconds() })

	latency := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "photostore_data_request_seconds", Help: "Latency of successful blob requests.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 4, 9),
	}, []string{"operation"})
	bytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "photostore_data_request_bytes_total", Help: "Payload of successful blob requests.",
	}, []string{"operation"})
	errors := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "photostore_data_request_errors_total", Help: "Failed blob requests.",
	}, []string{"operation", "code"})
	newRequestMetrics := func(operation string) requestMetrics {
		labels := prometheus.Labels{"operation": operation}
		return requestMetrics{
			latency: latency.With(labels), bytes: bytes.With(labels), errors: errors.MustCurryWith(labels),
		}
	}
	return &metrics{
		reads:  newRequestMetrics("get"),
		writes: newRequestMetrics("put"),
		corruptBlobs: factory.NewCounter(prometheus.CounterOpts{
			Name: "photostore_data_corruptions_total", Help: "Stored blobs that were found to be corrupt.",
		}),
		servedBackfillBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "photostore_backfill_served_bytes_total", Help: "Bytes that other nodes have copied from this one.",
		}),
	}
}
