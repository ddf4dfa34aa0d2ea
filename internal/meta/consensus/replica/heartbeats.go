package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft expects one heartbeat per tick, but every read round sends one too, thousands in a second.
// They pile up in the socket of a frozen member, which answers them all when it resumes. While the
// leader does not know where that member's log ends, Raft replies to each answer with the same
// maxMessageBytes of entries. The leader would encode gigabytes under its lock, and delay every read
// and commit. The two filters below restore the rate that Raft expects.

// filterOutgoingHeartbeat passes one heartbeat per tick to a silent member.
func (c *Core) filterOutgoingHeartbeat(message *raftpb.Message) bool {
	peer := c.getPeer(message.GetTo())
	if c.now-peer.heardAt >= silenceTicks && peer.sentHeartbeatAt == c.now {
		return false
	}
	peer.sentHeartbeatAt = c.now
	return true
}

// filterHeartbeatResponse passes one response per tick from a member whose log position is unknown.
func (c *Core) filterHeartbeatResponse(message *raftpb.Message) bool {
	isProbing := false
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || (id == message.GetFrom() && progress.State == tracker.StateProbe)
	})
	if c.role != raft.StateLeader || !isProbing {
		return true
	}
	peer := c.getPeer(message.GetFrom())
	isFirstOfTick := peer.answeredHeartbeatAt != c.now
	peer.answeredHeartbeatAt = c.now
	return isFirstOfTick
}
