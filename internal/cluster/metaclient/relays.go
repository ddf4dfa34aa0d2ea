package metaclient

import (
	"math/rand/v2"
	"slices"
)

// maxRelayCandidates makes it unlikely that all candidates are in a rack that is cut off.
const maxRelayCandidates = 4

// listRelays returns nodes through which address may be reachable: other members for a member, and
// live data nodes for a data node, so that blobs do not load the metadata group.
func (c *Client) listRelays(address string) []string {
	candidates := c.router.listMembers()
	if !slices.Contains(c.router.getAddresses(), address) {
		candidates = c.listLiveDataNodes()
	}
	candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return candidate == address })
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates[:min(len(candidates), maxRelayCandidates)]
}

// listFallbackRelays returns the members for a data node. Its copies count as long as a member can connect
// to it (CheckAddress), so they must be readable through that member.
func (c *Client) listFallbackRelays(address string) []string {
	if slices.Contains(c.router.getAddresses(), address) {
		return nil
	}
	return c.router.listMembers()
}

func (c *Client) listLiveDataNodes() (addresses []string) {
	placementMap := c.GetMap()
	if placementMap == nil {
		return nil
	}
	for node := range placementMap.Nodes() {
		if node.IsMember() && !node.Health.IsDown {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}
