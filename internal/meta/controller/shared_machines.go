package controller

import (
	"maps"
	"slices"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// listSplitMachines returns the addresses, without ports, whose data nodes state different hosts. Such a machine can
// hold several copies until they have moved, or while its nodes differ in their boot IDs.
// A cluster on a single machine may label its nodes as it likes.
func listSplitMachines(members []statusapi.DataNodeStatus) []string {
	hostsByMachine, splitMachines := map[string]string{}, map[string]bool{}
	for _, node := range members {
		machine := ring.ParseMachineAddress(node.Address)
		if machine == "" {
			continue
		}
		host := ring.FoldLabel(node.Host)
		if other, exists := hostsByMachine[machine]; exists && other != host {
			splitMachines[machine] = true
		}
		hostsByMachine[machine] = host
	}
	if len(hostsByMachine) == 1 {
		return nil
	}
	return slices.Sorted(maps.Keys(splitMachines))
}

func adviseOnSplitMachines(members []statusapi.DataNodeStatus) []statusapi.Advice {
	machines := listSplitMachines(members)
	if len(machines) == 0 {
		return nil
	}
	return []statusapi.Advice{{
		Problem: formatNames(machines) + ": the data nodes at one address differ in --host, so that machine " +
			"may hold several copies",
		Remedy: "restart them with the same --host",
	}}
}
