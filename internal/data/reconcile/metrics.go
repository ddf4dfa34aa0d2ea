package reconcile

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The values of the label "reason" of deleted blobs.
const (
	reasonOrphan = "orphan"
	reasonPurged = "purged"
	reasonMoved  = "moved"
)

type metrics struct {
	copiedBlobs, copiedBytes, lostBlobs      prometheus.Counter
	listedRows, digestMismatches             prometheus.Counter
	confirmedPartitions, failedSteps         prometheus.Counter
	unlabeledBlobs, crossZoneBytes           prometheus.Counter
	encodedBytes, decodedBytes, failedClaims prometheus.Counter
	deletedBlobs                             *prometheus.CounterVec
	backlog, sweptFloor                      prometheus.Gauge
}

func newCounter(factory promauto.Factory, name, help string) prometheus.Counter {
	return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	created := &metrics{
		copiedBlobs: newCounter(factory, "photostore_backfill_blobs_total", "Blobs copied to this node."),
		copiedBytes: newCounter(factory, "photostore_backfill_bytes_total", "Bytes copied to this node."),
		crossZoneBytes: newCounter(factory, "photostore_backfill_cross_zone_bytes_total",
			"Bytes that backfill has fetched from data nodes in other zones."),
		lostBlobs: newCounter(factory, "photostore_lost_blobs_total",
			"Indexed blobs that every holder reported missing."),
		unlabeledBlobs: newCounter(factory, "photostore_backfill_unlabeled_blobs_total",
			"Blobs copied without their name and descriptor."),
		listedRows: newCounter(factory, "photostore_reconcile_rows_total",
			"Rows of the index that were compared with the disk."),
		digestMismatches: newCounter(factory, "photostore_reconcile_digest_mismatches_total",
			"Partitions that were listed in full because their digests differed."),
		confirmedPartitions: newCounter(factory, "photostore_confirmed_partitions_total",
			"Partitions that this node has confirmed."),
		failedSteps: newCounter(factory, "photostore_reconcile_failures_total",
			"Steps of the reconcile loop that failed."),
		encodedBytes: newCounter(factory, "photostore_encoded_bytes_total",
			"Bytes of the blobs that this node has put into stripes."),
		decodedBytes: newCounter(factory, "photostore_reconstructed_bytes_total",
			"Bytes of the fragments that this node has decoded from others."),
		failedClaims: newCounter(factory, "photostore_encoding_failures_total", "Steps of erasure coding that failed."),
		deletedBlobs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "photostore_collected_blobs_total", Help: "Blobs deleted from this node, by reason.",
		}, []string{"reason"}),
		sweptFloor: factory.NewGauge(prometheus.GaugeOpts{
			Name: "photostore_collection_swept_generation",
			Help: "The write generation below which this node has collected its garbage.",
		}),
		backlog: factory.NewGauge(prometheus.GaugeOpts{
			Name: "photostore_reconcile_backlog_partitions",
			Help: "Partitions that wait for backfill, confirmation or deletion.",
		}),
	}
	// A series that starts at zero lets rate() count its first increase.
	for _, reason := range []string{reasonOrphan, reasonPurged, reasonMoved} {
		created.deletedBlobs.WithLabelValues(reason)
	}
	return created
}
