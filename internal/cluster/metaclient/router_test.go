package metaclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeGroupPrefersItsLeaderForReads(t *testing.T) {
	members := []string{"leader", "fast", "c", "d", "e"}
	for name, test := range map[string]struct {
		memberCount   int
		leaderLatency time.Duration
		excluded      []string
		expected      string
	}{
		"small group":      {3, 20 * time.Millisecond, nil, "fast"},
		"large group":      {5, 20 * time.Millisecond, nil, "leader"},
		"saturated leader": {5, 40 * time.Millisecond, nil, "fast"},
		"hedged read":      {5, 20 * time.Millisecond, []string{"leader"}, "fast"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRouter(members[:test.memberCount])
			r.updateGroup("leader", members[:test.memberCount])
			r.recordLatency("leader", test.leaderLatency)
			r.recordLatency("fast", 10*time.Millisecond)
			for _, member := range members[2:] {
				r.recordLatency(member, 15*time.Millisecond)
			}
			address, _ := r.chooseReader(test.excluded)
			require.Equal(t, test.expected, address)
		})
	}
}

func TestDataNodeReadsFromTheLeaderOnlyIfNoFollowerAnswers(t *testing.T) {
	members := []string{"leader", "b", "c", "d", "e"}
	r := newRouter(members)
	r.sparesLeader = true
	r.updateGroup("leader", members)
	for range members[1:] {
		address, _ := r.chooseReader(nil)
		require.NotEqual(t, "leader", address)
		r.recordLatency(address, failurePenalty)
	}
	address, _ := r.chooseReader(nil)
	require.Equal(t, "leader", address)
}

func TestRemovedMemberIsNoRelay(t *testing.T) {
	client := &Client{router: newRouter([]string{"leader", "removed"})}
	require.Equal(t, []string{"removed"}, client.listRelays("leader"), "no member list is known yet")
	client.router.updateGroup("leader", []string{"leader", "second", "third"})
	require.ElementsMatch(t, []string{"second", "third"}, client.listRelays("leader"))
}
