package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring/ringtest"
)

// A replaced node is up in the map until its heartbeats are missed, and a witness request names no disk.
func TestWitnessRoundCountsAReusedAddressOnce(t *testing.T) {
	nodes := ringtest.NewRegistrations(1, 4)
	nodes[0].Address = nodes[1].Address
	set := selectWitnessNodes(ringtest.NewMap(t, 16, replicaCount, nodes))
	require.False(t, set.IsWriteQuorum(func(node recoverylog.Node) bool { return node.Address != nodes[3].Address }))
	require.True(t, set.IsWriteQuorum(func(recoverylog.Node) bool { return true }))
}
