package controller

import (
	"slices"

	"photostore/internal/cluster/statusapi"
)

// adviseOnRackLabels names the hosts whose data nodes differ in their rack. A cluster on a single host may
// use racks as it likes.
func adviseOnRackLabels(status *statusapi.Status) []statusapi.Advice {
	racksByHost := map[string]string{}
	var hosts []string
	for _, node := range status.DataNodes {
		if node.Host == "" || node.TargetVnodes == 0 {
			continue
		}
		if rack, exists := racksByHost[node.Host]; exists && rack != node.Rack && !slices.Contains(hosts, node.Host) {
			hosts = append(hosts, node.Host)
		}
		racksByHost[node.Host] = node.Rack
	}
	if len(hosts) == 0 || len(racksByHost) == 1 {
		return nil
	}
	slices.Sort(hosts)
	return []statusapi.Advice{{
		Problem: formatNames(hosts) + ": the data nodes of one host differ in --rack, and count as one host",
		Remedy:  "restart them with the same --rack, or with their own --host if they are on different machines",
	}}
}
