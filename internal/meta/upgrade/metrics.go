package upgrade

import (
	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/cluster/statusapi"
)

var (
	formatMetric = prometheus.NewDesc("photostore_cluster_format", "Format of the cluster's stored data.", nil, nil)
	nodesMetric  = prometheus.NewDesc("photostore_cluster_nodes_by_release",
		"Nodes that report to the leader, by role and release.", []string{"role", "release"}, nil)
	blockersMetric = prometheus.NewDesc("photostore_cluster_upgrade_blockers",
		"Processes that keep the cluster in its format, by cause.", []string{"cause"}, nil)
)

// NewCollector returns the metrics of the upgrade. buildStatus returns nil on any node but the leader.
func NewCollector(buildStatus func() *statusapi.Status) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		status := buildStatus()
		if status == nil {
			return
		}
		emit := func(description *prometheus.Desc, value int, labels ...string) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
		}
		emit(formatMetric, int(status.Upgrade.Format))
		nodeCounts := map[[2]string]int{}
		for _, process := range status.ListProcesses() {
			nodeCounts[[2]string{process.Role, process.Release}]++
		}
		for labels, count := range nodeCounts {
			emit(nodesMetric, count, labels[:]...)
		}
		blockerCounts := map[statusapi.BlockerCause]int{
			statusapi.BlockerOutdated: 0, statusapi.BlockerDown: 0, statusapi.BlockerHold: 0,
			statusapi.BlockerNoLog: 0,
		}
		for _, blocker := range status.Upgrade.Blockers {
			blockerCounts[blocker.Cause]++
		}
		for cause, count := range blockerCounts {
			emit(blockersMetric, count, string(cause))
		}
	})
}
