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
		first, second := paths[pair[0].ID][LevelHost], paths[pair[1].ID][LevelHost]
		for index := 0; index < len(paths) && first != second; index++ {
			if paths[index][LevelHost] == max(first, second) {
				paths[index][LevelHost] = min(first, second)
			}
		}
	}
}
