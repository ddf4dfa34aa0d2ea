package index

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/cluster/indexquery"
)

type metrics struct {
	commands          prometheus.Counter
	rejections        *prometheus.CounterVec
	queries           prometheus.Counter
	applyDuration     prometheus.Histogram
	skippedTombstones prometheus.Counter
	scannedVersions   prometheus.Counter
}

func registerMetrics(registerer prometheus.Registerer, index *Index) *metrics {
	const prefix = "photostore_index_"
	factory := promauto.With(registerer)
	exportStorageGauge := func(name, help string, getValue func(*pebble.Metrics) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (value float64) {
			// A closed index reports zero.
			_ = index.useDatabase(func() error {
				value = getValue(index.database.Metrics())
				return nil
			})
			return value
		})
	}
	exportStorageGauge("disk_bytes", "Disk space of the index.",
		func(m *pebble.Metrics) float64 { return float64(m.DiskSpaceUsage()) })
	exportStorageGauge("compaction_debt_bytes", "Estimated bytes that compactions have yet to rewrite.",
		func(m *pebble.Metrics) float64 { return float64(m.Compact.EstimatedDebt) })
	exportStorageGauge("read_amplification", "Sorted runs that a lookup may have to search.",
		func(m *pebble.Metrics) float64 { return float64(m.ReadAmp()) })
	exportStorageGauge("block_cache_bytes", "Size of the blocks in the block cache.",
		func(m *pebble.Metrics) float64 { return float64(m.BlockCache.Size) })
	exportStorageGauge("table_metadata_bytes", "Memory of the Bloom filters and block positions of the table files.",
		func(*pebble.Metrics) float64 { return float64(index.cache.getTableBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "generation", Help: "Current write generation."},
		func() float64 { return float64(index.GetState().Generation) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{
			Name: prefix + "last_backup_timestamp_seconds", Help: "When the newest backup began, or 0 without one.",
		},
		func() float64 { return float64(index.GetSettings().LastBackupAt) / 1000 })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{
			Name: prefix + "last_archive_timestamp_seconds",
			Help: "Up to when backup --follow could restore at its last report, or 0 without one.",
		},
		func() float64 { return float64(index.GetSettings().LastArchiveAt) / 1000 })
	if registerer != nil {
		registerer.MustRegister(usageCollector{index})
	}
	return &metrics{
		commands: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "commands_total", Help: "Commands applied.",
		}),
		rejections: factory.NewCounterVec(
			prometheus.CounterOpts{
				Name: prefix + "rejected_commands_total", Help: "Commands that failed, by error code.",
			},
			[]string{"code"}),
		queries: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "queries_total", Help: "Queries answered."}),
		skippedTombstones: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "skipped_tombstones_total", Help: "Deleted rows that commands and queries had to step over.",
		}),
		scannedVersions: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "lifecycle_scanned_versions_total",
			Help: "Versions that the leader checked against lifecycle rules.",
		}),
		applyDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "apply_seconds", Help: "Duration of one transaction of log entries.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 4, 9),
		}),
	}
}

var (
	bucketObjectsMetric = prometheus.NewDesc("photostore_bucket_objects",
		"Versions in a bucket, by kind: current, noncurrent or delete_marker.", []string{"bucket", "kind"}, nil)
	bucketBytesMetric = prometheus.NewDesc("photostore_bucket_bytes",
		"Bytes of the versions in a bucket, by kind: current or noncurrent.", []string{"bucket", "kind"}, nil)
)

// usageCollector exports each bucket's usage, and nothing while that is unknown.
type usageCollector struct{ index *Index }

func (usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- bucketObjectsMetric
	descriptions <- bucketBytesMetric
}

func (c usageCollector) Collect(samples chan<- prometheus.Metric) {
	var buckets []indexquery.BucketUsage
	if c.index.readView(func(v *view) { buckets, _ = v.ListUsage() }) != nil {
		return
	}
	for _, bucket := range buckets {
		exportSample := func(description *prometheus.Desc, kind string, value int64) {
			samples <- prometheus.MustNewConstMetric(description,
				prometheus.GaugeValue, float64(value), bucket.Name, kind)
		}
		exportSample(bucketObjectsMetric, "current", bucket.Objects)
		exportSample(bucketObjectsMetric, "noncurrent", bucket.NoncurrentVersions)
		exportSample(bucketObjectsMetric, "delete_marker", bucket.DeleteMarkers)
		exportSample(bucketBytesMetric, "current", bucket.Bytes)
		exportSample(bucketBytesMetric, "noncurrent", bucket.NoncurrentBytes)
	}
}
