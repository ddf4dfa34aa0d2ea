package replica

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/wire"
)

const (
	// After maxSourceFailureCount failed transfers in a row, the receiver changes between the offered
	// follower and the leader. A change loses the files that were copied.
	maxSourceFailureCount = 3
	// A transfer that fails after progressTicks has made progress, and starts a new count, unless a call
	// timed out: the call timeout alone can exceed progressTicks.
	progressTicks = 60 * ticksPerSecond
)

// buildSnapshotOffer returns the snapshot of a leader's MsgSnap. Its data is a wire.SnapshotOffer.
func (c *Core) buildSnapshotOffer() *raftpb.Snapshot {
	snapshot := c.record.buildSnapshot()
	firstIndex, _ := c.log.FirstIndex() // It returns no error.
	snapshot.Data = codec.Marshal(wire.SnapshotOffer{
		Group: c.record.Group, History: c.getCommittedHistory().SliceNewestTerms(reportedTermCount),
		SourceAddress: c.chooseSnapshotSource(), FirstIndex: firstIndex,
	})
	return snapshot
}

// chooseSnapshotSource returns the address of a follower whose checkpoint the leader's log continues, or "".
// Every commit waits for the leader's disk and link, whereas clients and Raft route around a busy follower.
// The choice is stable, because only the same source can resume a transfer.
func (c *Core) chooseSnapshotSource() string {
	for _, member := range c.record.Members {
		if !c.isHealthyFollower(member) {
			continue
		}
		report := c.getPeer(member.ID).report
		term, err := c.log.Term(report.Applied.Index)
		isContinued := err == nil && term == report.Applied.Term && report.Group == c.record.Group
		if isContinued && !report.IsDiskLow {
			return member.Address
		}
	}
	return ""
}

// decodeSnapshotOffer returns the zero value for a snapshot without an offer.
func decodeSnapshotOffer(snapshot *raftpb.Snapshot) (offer wire.SnapshotOffer) {
	if codec.Unmarshal(snapshot.GetData(), &offer) != nil {
		return wire.SnapshotOffer{}
	}
	return offer
}

// snapshotSource is the receiver's choice between the offered follower and the leader.
type snapshotSource struct {
	// isFollower and startedAt describe the newest transfer. startedAt is a value of Core.now.
	isFollower   bool
	startedAt    int
	failureCount int
}

func (s *snapshotSource) chooseAddress(now int, offer wire.SnapshotOffer, leaderAddress string) string {
	s.isFollower, s.startedAt = offer.SourceAddress != "" && s.failureCount < maxSourceFailureCount, now
	if s.isFollower {
		return offer.SourceAddress
	}
	return leaderAddress
}

func (s *snapshotSource) recordFailure(now int, cause error) {
	if now-s.startedAt >= progressTicks && !errors.Is(cause, context.DeadlineExceeded) {
		s.failureCount -= s.failureCount % maxSourceFailureCount
	}
	s.failureCount = (s.failureCount + 1) % (2 * maxSourceFailureCount)
}

// ChangeSnapshotSource makes the next transfer use the leader if the last one used a follower, and the reverse.
func (c *Core) ChangeSnapshotSource() {
	source := &c.snapshot.source
	if source.failureCount = 0; source.isFollower {
		source.failureCount = maxSourceFailureCount
	}
}

// isConfirmedBy reports whether staged may be installed on offer. The follower's disk may have been
// replaced by another group's, or by a forked one, since its last report to the leader (invariant I10).
func (s *snapshotSource) isConfirmedBy(offer wire.SnapshotOffer, staged Record) bool {
	if offer.Group == 0 {
		return !s.isFollower
	}
	return offer.Group == staged.Group && offer.History.Contains(staged.Applied)
}
