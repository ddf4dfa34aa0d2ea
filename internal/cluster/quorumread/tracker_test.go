package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPromptHedgesAreLimitedAndRecover(t *testing.T) {
	const roundsPerHedge, maxHedgeBurst = 16, 16
	const majorityTime, roundCount = 5 * time.Millisecond, 100 * roundsPerHedge
	var tracker Tracker
	promptCount := 0
	for range roundCount {
		// The last member always answers after a prompt hedge, and before a late one.
		if tracker.ScheduleHedge(majorityTime) == majorityTime {
			promptCount++
			tracker.RecordHedge()
		}
	}
	require.InDelta(t, maxHedgeBurst+roundCount/roundsPerHedge, promptCount, 1)

	for range roundCount {
		require.LessOrEqual(t, tracker.ScheduleHedge(majorityTime), lateHedgeFactor*majorityTime)
		tracker.RecordHedge()
	}
	for range maxHedgeBurst * roundsPerHedge {
		tracker.ScheduleHedge(majorityTime)
	}
	require.Equal(t, minHedgeDelay, tracker.ScheduleHedge(0))
}

func TestLeaderGetsLookupsUnlessFiveMembersServe(t *testing.T) {
	var tracker Tracker
	addresses := []string{"1", "2", "3", "4", "5"}
	recordCall := func(address string, latency time.Duration, response *Response) {
		tracker.BeginCall(0, address)
		tracker.EndCall(latency, 0, address, response)
	}
	listPreferred := func(addresses []string) (preferred string) {
		members, _ := tracker.ListMembers(0, addresses)
		tracker.ExemptLeader(members, "2")
		for _, member := range members {
			if member.IsPreferred {
				preferred += member.Address
			}
		}
		return preferred
	}
	for _, address := range addresses {
		recordCall(address, time.Millisecond, &Response{})
	}
	require.Equal(t, "1345", listPreferred(addresses))
	require.Equal(t, "123", listPreferred(addresses[:3]))

	recordCall("5", time.Millisecond, nil)
	require.Equal(t, "1234", listPreferred(addresses), "a member has failed")
	recordCall("5", time.Minute, &Response{})
	recordCall("4", time.Minute, &Response{})
	require.Equal(t, "13", listPreferred(addresses), "two followers are slow")
	recordCall("3", time.Minute, &Response{})
	require.Equal(t, "12", listPreferred(addresses), "three followers are slow")
}
