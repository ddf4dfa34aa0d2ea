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
// A cluster at a single address may label its nodes as it likes, and gets no groups.
func (m *Map) listMachines() [][]*Node {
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
		return nil
	}
	return slices.Collect(maps.Values(nodesByMachine))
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

// mergeHosts keeps the lower domain ID, so the order of the calls does not matter.
func mergeHosts(paths []DomainPath, a, b *Node) {
	first, second := paths[a.ID][LevelHost], paths[b.ID][LevelHost]
	for index := 0; index < len(paths) && first != second; index++ {
		if paths[index][LevelHost] == max(first, second) {
			paths[index][LevelHost] = min(first, second)
		}
	}
}
