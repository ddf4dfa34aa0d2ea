package controller

// GetCapacityBytes sums the capacities that the data nodes which are up have reported to this leader.
func (r *Runner) GetCapacityBytes() (capacityBytes int64) {
	placementMap := r.getView().Map
	fleet := r.controller.detector.buildFleetReport(placementMap)
	for node := range placementMap.Nodes() {
		if node.IsMember() && !node.Health.IsDown {
			capacityBytes += fleet.observations[node.ID].report.CapacityBytes
		}
	}
	return capacityBytes
}
