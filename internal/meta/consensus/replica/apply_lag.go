package replica

import "go.etcd.io/raft/v3"

// commitSamples holds a member's commit index at the last ticks, by Core.now modulo its length.
//
// Raft compares only logs, but a new leader answers nothing until it has applied its whole log. A member appends
// several times as fast as it applies, so one with a complete log can be minutes away from that.
type commitSamples [maxPromotionLagTicks]uint64

func (c *Core) sampleCommitIndex() { c.commitSamples[c.now%len(c.commitSamples)] = c.state.Commit }

// getSampledCommit returns the oldest of the last sampleCount commit samples.
func (c *Core) getSampledCommit(sampleCount int) uint64 {
	return c.commitSamples[(c.now+1+len(c.commitSamples)-sampleCount)%len(c.commitSamples)]
}

// hasApplyLag reports whether appliedIndex precedes the commit index of maxApplyLagTicks ago.
func (c *Core) hasApplyLag(appliedIndex uint64) bool {
	return appliedIndex < c.getSampledCommit(maxApplyLagTicks)
}

// transferIfApplyLags replaces a leader that was elected with an apply lag, because no other log was as long.
//
// The successor follows an unconfirmed term, so it must seal the log nodes (package commit), which the loss of one of
// two zones can prevent. A leader that has caught up since its start may inherit the confirmation, and therefore stays.
func (c *Core) transferIfApplyLags() {
	if c.isEstablishedLeader() || !c.hasApplyLag(c.record.Applied.Index) || c.getQuorumReadID() != raft.None ||
		c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	successor, matchIndex := c.chooseSuccessor("")
	if successor == raft.None || matchIndex < c.state.Commit || c.hasApplyLag(c.getPeer(successor).appliedIndex) {
		return
	}
	c.config.Logger.Info("this member has not applied its log yet; transferring leadership",
		"successor", c.getMemberName(successor), "lag_entries", c.state.Commit-c.record.Applied.Index)
	c.node.TransferLeader(successor)
	c.collectReady()
}
