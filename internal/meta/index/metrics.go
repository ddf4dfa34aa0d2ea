package index

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commands          prometheus.Counter
	rejections        *prometheus.CounterVec
	queries           prometheus.Counter
	applyDuration     prometheus.Histogram
	skippedTombstones prometheus.Counter
	scannedVersions   prometheus.Counter
	usage             *usageCollector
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
	usage := &usageCollector{index: index, deletions: map[string]*bucketDeletions{}}
	exportStaleLabelGauge := func(name, help string, getValue func(count int64, age time.Duration) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (value float64) {
			// A closed index reports zero.
			_ = index.readView(func(v *view) {
				labels, age := v.DescribeStaleLabels()
				value = getValue(labels.Count, age)
			})
			return value
		})
	}
	exportStaleLabelGauge("stale_labels", "Uploads whose blobs only copies hold, and which await their rewrite.",
		func(count int64, _ time.Duration) float64 { return float64(count) })
	exportStaleLabelGauge("stale_label_age_seconds", "How long the oldest of them has held a deleted key or attribute.",
		func(_ int64, age time.Duration) float64 { return age.Seconds() })
	if registerer != nil {
		registerer.MustRegister(usage)
	}
	return &metrics{
		usage: usage,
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

func (m *metrics) recordTransaction(stored *transaction, storageTime time.Duration) {
	m.applyDuration.Observe((stored.executionTime + storageTime).Seconds())
	m.skippedTombstones.Add(float64(stored.tombstoneCount))
	m.commands.Add(float64(stored.statistics.CommandCount))
	for _, code := range stored.statistics.Rejections {
		m.rejections.WithLabelValues(string(code)).Inc()
	}
	m.usage.addDeletions(stored.statistics.Deletions)
}
