package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/telemetry"
)

type metrics struct {
	appendSeconds, applySeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, n *Node) *metrics {
	const prefix = "photostore_raft_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return getValue(n.GetStatus()) })
	}
	addFlag := func(name, help string, isSet func(Status) bool) {
		addGauge(name, help, func(status Status) float64 {
			return telemetry.EncodeFlag(isSet(status))
		})
	}
	addFlag("is_leader", "1 if this member leads the group.", func(s Status) bool { return s.IsLeader })
	addFlag("has_leader", "1 if this member knows a leader.", func(s Status) bool { return s.Leader != "" })
	addFlag("disk_low", "1 if this member knows of a nearly full metadata disk.",
		func(s Status) bool { return s.LowDiskMember != "" })
	addFlag("state_diverged", "1 if a peer's state checksum differed from this member's.",
		func(s Status) bool { return s.HasDiverged })
	addFlag("fenced", "1 if this member has stopped serving because its log lacks a committed entry.",
		func(s Status) bool { return s.IsFenced })
	addFlag("state_corrupt", "1 if a file of this member's index has failed a verification.",
		func(s Status) bool { return s.IsCorrupt })
	addGauge("term", "The current Raft term.", func(s Status) float64 { return float64(s.Term) })
	addGauge("applied_index", "The last applied log index.", func(s Status) float64 { return float64(s.Witness.Index) })
	addGauge("learners", "Members that are catching up and do not vote.",
		func(s Status) float64 { return float64(s.LearnerCount) })
	addGauge("log_bytes", "The size of the stored log.", func(Status) float64 {
		return float64(n.storage.GetLogSize())
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "snapshot_installs_total",
		Help: "Snapshots that this member has installed."},
		func() float64 { return float64(n.GetStatus().InstallCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "leader_changes_total",
		Help: "Times that this member has learned of a leader."},
		func() float64 { return float64(n.GetStatus().LeaderChangeCount) })

	buckets := prometheus.ExponentialBuckets(50e-6, 2, 17)
	return &metrics{
		appendSeconds: factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + "append_seconds",
			Help: "The duration of a write to the log.", Buckets: buckets}),
		applySeconds: factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + "apply_seconds",
			Help: "The duration of one run of applied entries.", Buckets: buckets}),
	}
}
