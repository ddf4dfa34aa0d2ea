package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderThatHasLeftTheMemberListIsNotProbed(t *testing.T) {
	const leaderID = 7
	core := &Core{leader: leaderID, now: silenceTicks, peers: map[uint64]*peer{leaderID: {}}}
	core.requestReport(leaderID)
	require.Empty(t, core.output.Probes)
}
