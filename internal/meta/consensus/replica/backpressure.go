package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxApplyLagTicks is the time by which a majority's state machines may trail the leader's.
const maxApplyLagTicks = 5

// backpressure keeps a leader from committing faster than a majority applies. Raft waits only for the
// followers' logs. A follower that is behind answers no lookup, and needs long to take over as the leader.
//
// While a majority trails by more than maxApplyLagTicks, the leader appends one entry for each that the
// majority applies. It does not wait for the lag to shrink, because the majority may include a member
// that has just returned with minutes of log to apply.
type backpressure struct {
	// appliedIndexes holds the leader's applied index at the last ticks, by Core.now modulo its length.
	appliedIndexes [maxApplyLagTicks]uint64
	// maxLeadEntries, unless zero, bounds the entries of the log that a majority has not applied.
	maxLeadEntries uint64
}

// reportsAppliedIndex reports whether the field Commit of message, which Raft leaves unused, holds its
// sender's applied index.
func reportsAppliedIndex(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp || message.GetType() == raftpb.MsgHeartbeatResp
}

// getMajorityAppliedIndex counts a follower that reports no applied index as level with the leader.
func (c *Core) getMajorityAppliedIndex() uint64 {
	indexes := make([]uint64, 0, MaxMemberCount)
	for _, member := range c.record.Members {
		switch peer := c.peers[member.ID]; {
		case member.IsLearner:
		case peer != nil && peer.appliedIndex != 0:
			indexes = append(indexes, peer.appliedIndex)
		default:
			indexes = append(indexes, c.record.Applied.Index)
		}
	}
	slices.Sort(indexes)
	return indexes[(len(indexes)-1)/2]
}

func (c *Core) tickBackpressure() {
	state, majorityIndex := &c.proposals.backpressure, c.getMajorityAppliedIndex()
	earlierIndex := &state.appliedIndexes[c.now%maxApplyLagTicks]
	if majorityIndex >= *earlierIndex {
		state.maxLeadEntries = 0
	} else {
		// One entry passes in each tick, even if no follower applies any.
		state.maxLeadEntries = max(state.maxLeadEntries, c.lastEntry.Index-majorityIndex+1)
	}
	*earlierIndex = c.record.Applied.Index
}

// countAppendableEntries returns how many proposals the leader may append now.
func (c *Core) countAppendableEntries() int {
	maxLeadEntries := c.proposals.backpressure.maxLeadEntries
	if maxLeadEntries == 0 {
		return math.MaxInt
	}
	return int(max(c.getMajorityAppliedIndex()+maxLeadEntries, c.lastEntry.Index) - c.lastEntry.Index)
}
