package lognodes

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/recoverylog"
)

// CountToleratedFailures returns how many more nodes may fail, in the worst case, while the others still acknowledge
// changes, and while they still suffice for a cold start. A result is -1 if that is impossible already.
func CountToleratedFailures(set recoverylog.NodeSet, isUp func(recoverylog.Node) bool) (forWrites, forColdStart int) {
	// Writes suffer most when the survivors share a domain, and a cold start when the failed nodes do not.
	return countFailures(set, isUp, true, set.IsWriteQuorum), countFailures(set, isUp, false, set.IsSealQuorum)
}

// countFailures fails a node at a time, from the domain that has the fewest survivors, or the fewest failed nodes.
func countFailures(
	set recoverylog.NodeSet, isUp func(recoverylog.Node) bool, countsSurvivors bool,
	isSufficient func(func(recoverylog.Node) bool) bool,
) int {
	survivors := slices.DeleteFunc(slices.Clone(set.Nodes), func(node recoverylog.Node) bool { return !isUp(node) })
	isSurvivor := func(node recoverylog.Node) bool { return slices.Contains(survivors, node) }
	countPeers := func(node recoverylog.Node) (count int) {
		for _, peer := range set.Nodes {
			count += encodeFlag(peer.Domain == node.Domain && isSurvivor(peer) == countsSurvivors)
		}
		return count
	}
	failureCount := -1
	for ; len(survivors) > 0 && isSufficient(isSurvivor); failureCount++ {
		failed := slices.MinFunc(survivors, func(a, b recoverylog.Node) int {
			return cmp.Compare(countPeers(a), countPeers(b))
		})
		survivors = slices.DeleteFunc(survivors, func(node recoverylog.Node) bool { return node == failed })
	}
	return failureCount
}
