package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxBlockingMessageBytes replaces maxMessageBytes for a voter without which nothing commits. No commit can queue
// behind such a message, and with maxInflightBytes the outage would last one round trip and one sync for each MiB.
const maxBlockingMessageBytes = MaxProposalBytes

// isBlockingCommits reports whether message acknowledges old entries, and the reachable voters that have the
// committed log are no majority.
func (c *Core) isBlockingCommits(message *raftpb.Message) bool {
	if c.role != raft.StateLeader || message.GetType() != raftpb.MsgAppResp || message.GetReject() ||
		message.GetIndex() >= c.state.Commit || !isVoter(c.record.Members, message.GetFrom()) {
		return false
	}
	currentCount := 0
	c.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypePeer && progress.Match >= c.state.Commit && c.isReachable(id) {
			currentCount++
		}
	})
	return currentCount <= countVoters(c.record.Members)/2
}

// Entries implements raft.Storage. Raft's limit on the bytes in flight is fixed, but one message may exceed it.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if s.core.step.isBlockingCommits && maxBytes == maxMessageBytes {
		maxBytes = maxBlockingMessageBytes
	}
	return s.Log.Entries(low, high, maxBytes)
}

// stepContext describes the message that Raft is processing. It is zero between two messages.
type stepContext struct {
	// leaderCommit is the commit index in a message with entries.
	leaderCommit      uint64
	isBlockingCommits bool
}

func (c *Core) describeStep(message *raftpb.Message) stepContext {
	if message.GetType() == raftpb.MsgApp {
		return stepContext{leaderCommit: message.GetCommit()}
	}
	return stepContext{isBlockingCommits: c.isBlockingCommits(message)}
}
