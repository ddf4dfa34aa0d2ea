package controller

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/telemetry"
)

// NewCollector returns the cluster-wide metrics, which only the leader exports. getRunner returns
// nil on any other node.
func NewCollector(getRunner func() *Runner) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		runner := getRunner()
		if runner == nil {
			return
		}
		emit := func(name, help string, value float64, labels prometheus.Labels) {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("photostore_cluster_"+name, help, nil, labels),
				prometheus.GaugeValue, value)
		}
		status := runner.BuildStatus()
		emitFlag := func(name, help string, isSet bool) { emit(name, help, telemetry.EncodeFlag(isSet), nil) }
		emitFlag("settled", "1 if no move or repair is planned or running.", status.IsSettled)
		emitFlag("collection_enabled", "1 if data nodes may delete garbage.", status.Settings.CollectionEnabled)
		emit("epoch", "Epoch of the placement map.", float64(status.Epoch), nil)
		emit("replicas", "Configured number of replicas.", float64(status.ReplicaCount), nil)
		emit("copied_bytes", "Bytes that backfill has copied.", float64(status.CopiedBytes), nil)
		emit("remaining_bytes", "Estimated bytes that planned and running moves have yet to copy.",
			float64(status.Movement.RemainingBytes), nil)
		emit("writable_partitions", "Partitions whose owners can all store blobs.", float64(status.Partitions.Writable),
			nil)
		emit("under_spread_partitions", "Partitions whose copies are in too few zones, racks or hosts.",
			float64(status.Partitions.UnderSpread), nil)
		emit("max_bytes_ratio",
			"Bytes assigned to the fullest data node divided by its share.", status.Spread.MaxBytesRatio, nil)
		emit("min_bytes_ratio",
			"Bytes assigned to the emptiest data node divided by its share.", status.Spread.MinBytesRatio, nil)
		emit("usable_bytes", "Capacity that replicas can fill within the failure domains.",
			float64(status.Space.UsableBytes), nil)
		emit("usable_free_bytes", "Free part of the usable capacity.", float64(status.Space.FreeBytes), nil)
		for copyCount, count := range status.Partitions.ByCopyCount {
			emit("partitions", "Partitions by number of verified live copies.", float64(count),
				prometheus.Labels{"copies": strconv.Itoa(copyCount)})
		}
		if log := status.LogNodes; log != nil {
			upCount := log.CountUpNodes()
			for state, count := range map[string]int{"up": upCount, "down": len(log.Nodes) - upCount} {
				emit("log_nodes", "Log nodes by state.", float64(count), prometheus.Labels{"state": state})
			}
			tolerated := map[string]int{"write": log.WriteFailuresTolerated, "restart": log.RestartFailuresTolerated}
			for operation, count := range tolerated {
				emit("log_failures_tolerated", "Further log nodes that may fail, or -1 if too many have.",
					float64(count), prometheus.Labels{"operation": operation})
			}
		}
		emitCodingMetrics(status, emit)
		movement := status.Movement
		countsByPhase := map[string]int{
			"planned": movement.PlannedVnodes, "running": movement.RunningVnodes, "deferred": movement.DeferredVnodes,
		}
		for phase, count := range countsByPhase {
			emit("moving_vnodes", "Vnodes that are not yet confirmed by their planned owner.", float64(count),
				prometheus.Labels{"phase": phase})
		}
		nodeCounts := map[string]int{
			"up":       0,
			"slow":     0,
			"full":     0,
			"down":     0,
			"dead":     0,
			"retiring": 0,
			"retired":  0,
			"replaced": 0,
		}
		stalledCount := 0
		for _, node := range status.DataNodes {
			nodeCounts[node.State]++
			if node.IsStalled {
				stalledCount++
			}
		}
		emit("stalled_data_nodes", "Data nodes whose backfill makes no progress.", float64(stalledCount), nil)
		for state, count := range nodeCounts {
			emit("data_nodes", "Data nodes by state.", float64(count), prometheus.Labels{"state": state})
		}
	})
}
