package quorumread

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func buildMembers(shares ...float64) (members []Member) {
	for index, share := range shares {
		members = append(members, Member{Address: fmt.Sprint(index), Share: share})
	}
	return members
}

func TestLeaderTakesTheShareThatItsFollowersLack(t *testing.T) {
	for name, testCase := range map[string]struct {
		members  []Member
		expected float64
	}{
		"five healthy members":          {buildMembers(1, 1, 1, 1, 1), 0},
		"three members":                 {buildMembers(1, 1, 1), 1},
		"one member":                    {buildMembers(1), 1},
		"a failed follower":             {buildMembers(1, 1, 1, 1, 0), 0},
		"a failed and a slow follower":  {buildMembers(1, 1, 1, 0, 0.75), 0.25},
		"a cold and a lagging follower": {buildMembers(1, 1, 1, 0.25, 0), 0.75},
		"a slow leader":                 {buildMembers(0.5, 1, 1, 0, 0), 0.5},
	} {
		ExemptLeader(testCase.members, "0")
		require.Equal(t, testCase.expected, testCase.members[0].Share, name)
	}
}

func TestKeysFollowTheSharesAndOnlyTheShedOnesMove(t *testing.T) {
	before, after := buildMembers(0, 1, 1, 1, 1), buildMembers(0, 1, 1, 1, 0.25)
	var slotCounts [5]float64
	for slot := range Slot(lowSlotCount) {
		previous, current := selectMember(before, slot), selectMember(after, slot)
		if previous != current && previous != 4 {
			t.Fatalf("slot %d moved from member %d to member %d", slot, previous, current)
		}
		slotCounts[current]++
	}
	for index, member := range after {
		require.InDelta(t, member.Share/3.25, slotCounts[index]/lowSlotCount, 0.01)
	}
	require.Equal(t, 1, selectMember(buildMembers(0, 1e-12, 0), 0))
}

func TestShareStartsSmallAfterARestartAndSettlesAtTheCapacity(t *testing.T) {
	const capacity = 0.6
	var tracker Tracker
	var now time.Duration
	addresses := []string{"0", "1", "2"}
	// runRounds returns the last share of member 2, which is congested above its capacity.
	runRounds := func(duration time.Duration, isServing bool) (share float64) {
		for end := now + duration; now < end; now += 5 * time.Millisecond {
			members, _ := tracker.ListMembers(now, addresses)
			share = members[2].Share
			for _, address := range addresses {
				latency, response := 2*time.Millisecond, &Response{}
				if address == "2" && !isServing {
					response = nil
				} else if address == "2" && share > capacity {
					latency = 5 * time.Millisecond
				}
				tracker.BeginCall(now, address)
				tracker.EndCall(now+latency, now, address, response)
			}
		}
		return share
	}
	require.Zero(t, runRounds(5*time.Second, false))
	require.InDelta(t, 0.1, runRounds(time.Second, true), 0.05)
	require.InDelta(t, capacity, runRounds(time.Minute, true), 0.1)
}

func TestHedgeAvoidsACongestedMember(t *testing.T) {
	voters := newVoters(3)
	round, calls := startLookups(3, "a")
	calls[1].isCongested = true
	for index := 1; index < len(calls); index++ {
		round.RecordResponse(calls[index], voters[index].answerCall(calls[index]))
	}
	require.Equal(t, "2", round.Hedge().Address)
}

func TestSlowestMemberOfABareMajorityLosesItsShare(t *testing.T) {
	var tracker Tracker
	var members []Member
	addresses := []string{"0", "1", "2", "3", "4"}
	latencies := []time.Duration{2 * time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond}
	for now := time.Duration(0); now < 2*time.Second; now += 5 * time.Millisecond {
		members, _ = tracker.ListMembers(now, addresses)
		for index, latency := range latencies {
			tracker.BeginCall(now, addresses[index])
			tracker.EndCall(now+latency, now, addresses[index], &Response{})
		}
	}
	require.Less(t, members[2].Share, members[0].Share/2)
}
