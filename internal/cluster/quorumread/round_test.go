package quorumread

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const appliedIndex = 40

// voter is a member that has applied appliedIndex.
type voter struct {
	table    ChangeTable
	response Response
}

func newVoters(count int) []*voter {
	var ids []uint64
	for id := range uint64(count) {
		ids = append(ids, id+1)
	}
	var voters []*voter
	for _, id := range ids {
		voters = append(voters, &voter{response: Response{
			MemberID: id, Voters: ids, Applied: model.Witness{
				Group: 1, Term: 7, Index: appliedIndex,
			}, Probe: Probe{HoldsWitness: true},
		}})
	}
	return voters
}

func (v *voter) appendCommand(index uint64, command indexcmd.Command) {
	v.table.RecordEffects(index, []indexcmd.Effect{command.GetEffect()})
}

func (v *voter) answerCall(call *Call) *Response {
	response := v.response
	response.Results = make([]indexquery.ResolveResult, len(call.Request.Lookups))
	response.Probe.BaseIndex, response.Probe.Changes = v.table.FindChanges(call.Request.Slots, call.Request.KnownIndex)
	return &response
}

func newDelete(key string) indexcmd.Command {
	return indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{Target: indexcmd.ObjectKey{Bucket: 1, Key: key}}}
}

// startLookups sends the lookups of keys to the first of memberCount members.
func startLookups(memberCount int, keys ...string) (*Round, []*Call) {
	members := make([]Member, memberCount)
	for index := range members {
		members[index] = Member{Address: fmt.Sprint(index)}
	}
	members[0].Share = 1
	var lookups []indexquery.ResolveQuery
	for _, key := range keys {
		lookups = append(lookups, indexquery.ResolveQuery{Key: key})
	}
	return StartRound(lookups, members, model.Witness{}, 0)
}

func listConfirmations(outcomes []Outcome) (isConfirmed []bool) {
	for _, outcome := range outcomes {
		isConfirmed = append(isConfirmed, outcome.Result != nil)
	}
	return isConfirmed
}

func TestMajorityConfirmsOnlyTheKeysThatItsLogsLeaveUnchanged(t *testing.T) {
	voters := newVoters(3)
	voters[1].appendCommand(appliedIndex, newDelete("applied"))
	voters[1].appendCommand(appliedIndex+1, newDelete("pending"))
	round, calls := startLookups(3, "other", "applied", "pending")
	require.Empty(t, round.RecordResponse(calls[0], voters[0].answerCall(calls[0])))
	outcomes := round.RecordResponse(calls[1], voters[1].answerCall(calls[1]))
	require.Equal(t, []bool{true, true, false}, listConfirmations(outcomes))
	require.True(t, round.IsFinished())
}

func TestSecondProbeDoesNotConfirm(t *testing.T) {
	expiry := &indexcmd.ExpireVersion{Target: indexcmd.ObjectKey{Bucket: 1, Key: "key"}}
	for name, damage := range map[string]func(*voter){
		"revoked access key": func(v *voter) {
			v.appendCommand(appliedIndex+1, indexcmd.Command{RevokeAccessKey: new("id")})
		},
		"unknown command": func(v *voter) { v.appendCommand(appliedIndex+1, indexcmd.Command{}) },
		"lifecycle expiry": func(v *voter) {
			v.appendCommand(appliedIndex+1, indexcmd.Command{Maintenance: &indexcmd.Maintenance{ExpireVersion: expiry}})
		},
		"overwritten entry": func(v *voter) {
			v.appendCommand(appliedIndex+1, newDelete("key"))
			v.appendCommand(appliedIndex, newDelete("key"))
		},
		"same voter twice": func(v *voter) { v.response.MemberID = 1 },
		"replaced voter":   func(v *voter) { v.response.MemberID = 99 },
		"other term":       func(v *voter) { v.response.Applied.Term++ },
		"other group":      func(v *voter) { v.response.Applied.Group++ },
	} {
		t.Run(name, func(t *testing.T) {
			voters := newVoters(3)
			damage(voters[1])
			round, calls := startLookups(3, "key")
			outcomes := round.RecordResponse(calls[0], voters[0].answerCall(calls[0]))
			outcomes = append(outcomes, round.RecordResponse(calls[1], voters[1].answerCall(calls[1]))...)
			outcomes = append(outcomes, round.RecordResponse(calls[2], nil)...)
			require.Equal(t, []bool{false}, listConfirmations(append(outcomes, round.Abandon()...)))
		})
	}
}

func TestMajorityThatLacksTheWitnessConfirmsNothing(t *testing.T) {
	round, calls := startLookups(3, "key")
	for index, member := range newVoters(3) {
		member.response.Probe.HoldsWitness = false
		require.Empty(t, round.RecordResponse(calls[index], member.answerCall(calls[index])))
	}
	require.Equal(t, []bool{false}, listConfirmations(round.Abandon()))
}

func TestHedgeReusesTheProbesOfItsRound(t *testing.T) {
	voters := newVoters(3)
	voters[1].appendCommand(appliedIndex+1, newDelete("applied"))
	voters[1].appendCommand(appliedIndex+2, newDelete("pending"))
	voters[1].response.Applied.Index++
	round, calls := startLookups(3, "applied", "pending")
	require.Empty(t, round.RecordResponse(calls[1], voters[1].answerCall(calls[1])))
	require.Nil(t, round.Hedge(), "no majority has responded")
	require.Empty(t, round.RecordResponse(calls[2], voters[2].answerCall(calls[2])))
	require.False(t, round.NeedsHedge(), "the first member may still answer")
	require.Empty(t, round.RecordResponse(calls[0], nil))
	require.True(t, round.NeedsHedge())

	hedge := round.Hedge()
	require.Equal(t, "1", hedge.Address)
	require.Equal(t, []bool{true, false}, listConfirmations(round.RecordResponse(hedge, voters[1].answerCall(hedge))))
}

func TestOnlyTheKeysOfAnAvoidedMemberMove(t *testing.T) {
	var lookups []indexquery.ResolveQuery
	for index := range 1000 {
		lookups = append(lookups, indexquery.ResolveQuery{Key: fmt.Sprint(index)})
	}
	members := []Member{{Share: 1}, {Share: 1}, {Share: 1}}
	_, before := StartRound(lookups, members, model.Witness{}, 0)
	members[2].Share = 0
	_, after := StartRound(lookups, members, model.Witness{}, 0)
	for index := range 2 {
		require.InDelta(t, 333, len(before[index].positions), 60)
		require.InDelta(t, 500, len(after[index].positions), 60)
		require.Subset(t, after[index].positions, before[index].positions)
	}
}

func TestTrackerPrefersTheMembersThatKeepUp(t *testing.T) {
	addresses := []string{"a", "b", "c", "d", "slow", "frozen", "behind"}
	var tracker Tracker
	var members []Member
	for step := range 100 {
		now := time.Duration(step) * 10 * time.Millisecond
		members, _ = tracker.ListMembers(now, addresses)
		for _, member := range members {
			latency, applied := time.Millisecond, model.LogIndex(step)
			switch member.Address {
			case "slow":
				latency = 9 * time.Millisecond
			case "behind":
				applied /= 2
			}
			if member.IsSkipped {
				continue
			}
			tracker.BeginCall(now, member.Address)
			if member.Address != "frozen" || step < 10 {
				tracker.EndCall(now+latency, now, member.Address, &Response{Applied: model.Witness{Index: applied}})
			}
		}
	}
	for index, member := range members {
		require.Equal(t, index < 4, member.Share > 0, member.Address)
		require.Equal(t, member.Address == "frozen", member.IsSkipped, member.Address)
	}
}

func TestTrackerListsNoMemberOfAnEmptyGroup(t *testing.T) {
	members, _ := new(Tracker).ListMembers(time.Second, nil)
	require.Empty(t, members)
}
