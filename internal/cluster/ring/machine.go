package ring

import "net"

// ParseMachineAddress returns a node's address without its port, or an empty string for a loopback address.
func ParseMachineAddress(address string) string {
	machine, _, err := net.SplitHostPort(address)
	if err != nil || machine == "localhost" || net.ParseIP(machine).IsLoopback() {
		return ""
	}
	return machine
}

// mergeHostsOfMachines gives one LevelHost domain to the hosts whose nodes have the same address and the same boot ID.
// The address alone may belong to a NAT or have been reused, and the boot ID alone to clones of a running machine.
// A cluster at a single address may label its nodes as it likes.
func (m *Map) mergeHostsOfMachines(paths []DomainPath) {
	type machineID struct {
		address string
		bootID  uint64
	}
	addresses, firstNodes := map[string]bool{}, map[machineID]*Node{}
	var pairs [][2]*Node
	for node := range m.Nodes() {
		machine := machineID{ParseMachineAddress(node.Address), node.BootID}
		if machine.address == "" || node.IsRemoved() {
			continue
		}
		addresses[machine.address] = true
		if first := firstNodes[machine]; first == nil {
			firstNodes[machine] = node
		} else if machine.bootID != 0 {
			pairs = append(pairs, [2]*Node{first, node})
		}
	}
	if len(addresses) == 1 {
		return
	}
	for _, pair := range pairs {
		mergeHosts(paths, pair[0], pair[1])
	}
	m.mergeHostsOfKernels(paths)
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
