package ring

import (
	"maps"
	"net"
	"slices"
)

// ParseMachineAddress returns a node's address without its port, or an empty string for a loopback address.
func ParseMachineAddress(address string) string {
	machine, _, err := net.SplitHostPort(address)
	if err != nil || machine == "localhost" || net.ParseIP(machine).IsLoopback() {
		return ""
	}
	return machine
}

// listMachines returns the groups of nodes that have the same address and the same boot ID.
// The address alone may belong to a NAT or have been reused, and the boot ID alone to clones of a running machine.
// isSingleAddress means that the cluster has one address. It may label its nodes as it likes, and gets no groups.
func (m *Map) listMachines() (machines [][]*Node, isSingleAddress bool) {
	type machineID struct {
		address string
		bootID  uint64
	}
	addresses, nodesByMachine := map[string]bool{}, map[machineID][]*Node{}
	for node := range m.Nodes() {
		machine := machineID{ParseMachineAddress(node.Address), node.BootID}
		if machine.address == "" || node.IsRemoved() {
			continue
		}
		addresses[machine.address] = true
		if machine.bootID != 0 {
			nodesByMachine[machine] = append(nodesByMachine[machine], node)
		}
	}
	if len(addresses) == 1 {
		return nil, true
	}
	return slices.Collect(maps.Values(nodesByMachine)), false
}

// mergeHostsOfMachines gives one LevelHost domain to the hosts of each machine.
func mergeHostsOfMachines(paths []DomainPath, machines [][]*Node) {
	for _, nodes := range machines {
		for _, node := range nodes[1:] {
			mergeHosts(paths, nodes[0], node)
		}
	}
}

// resolveMachineConflicts moves the nodes of each machine into the zone and rack that most of them state. A machine is
// in one rack, so the other labels are wrong. A node that has yet to state its zone holds nothing, and is left out.
func resolveMachineConflicts(paths []DomainPath, machines [][]*Node) {
	for _, nodes := range machines {
		var indexes []int
		for _, node := range nodes {
			if !node.NeedsZone {
				indexes = append(indexes, int(node.ID))
			}
		}
		if len(indexes) > 1 {
			machinePath, _ := FindMostCommonRack(paths, indexes)
			for _, index := range indexes {
				copy(paths[index][:LevelHost], machinePath[:])
			}
		}
	}
}

// mergeHostsOfKernels also merges the hosts of one zone and rack label that share only a boot ID. They are the
// addresses or containers of one machine, or clones of a running one. It does so only where a kernel remains for each
// copy, so that the copies are on different machines in both cases. A cluster on a single kernel keeps its labels.
func (m *Map) mergeHostsOfKernels(paths []DomainPath) {
	type rackID struct {
		zone  DomainID
		label string
	}
	kernelsByRack, rackCounts, bootIDs := map[rackID]map[uint64][]*Node{}, map[DomainID]int{}, map[uint64]bool{}
	usesZones := m.UsesZones()
	for node := range m.Nodes() {
		if node.BootID == 0 || node.IsRemoved() {
			continue
		}
		rack := rackID{paths[node.ID][LevelZone], FoldLabel(node.getRackInEffect(usesZones))}
		if kernelsByRack[rack] == nil {
			kernelsByRack[rack] = map[uint64][]*Node{}
			rackCounts[rack.zone]++
		}
		kernelsByRack[rack][node.BootID] = append(kernelsByRack[rack][node.BootID], node)
		bootIDs[node.BootID] = true
	}
	for rack, kernels := range kernelsByRack {
		if len(bootIDs) == 1 || len(kernels)*rackCounts[rack.zone]*len(rackCounts) < m.GetReplicaCount() {
			continue
		}
		for _, nodes := range kernels {
			for _, node := range nodes[1:] {
				mergeHosts(paths, nodes[0], node)
			}
		}
	}
}

// mergeHosts keeps the lower domain ID, so the order of the calls does not matter.
func mergeHosts(paths []DomainPath, a, b *Node) {
	first, second := paths[a.ID][LevelHost], paths[b.ID][LevelHost]
	for index := 0; index < len(paths) && first != second; index++ {
		if paths[index][LevelHost] == max(first, second) {
			paths[index][LevelHost] = min(first, second)
		}
	}
}
