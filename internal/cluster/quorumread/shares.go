package quorumread

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Each key has a home member, so that each member caches a different part of the index. A member that
// is cold, or slower than the others, cannot serve all of its keys. If it only alternated between all
// and none, it would be overloaded whenever it got them, and the others whenever it did not. So it has a
// share: the fraction of its keys that it keeps. The share shrinks while the member is slow, behind or
// down, and otherwise grows slowly. A restarted member thus fills its caches from a small share on.

const (
	// A member's share shrinks while its latency exceeds the median by a half and congestionMargin.
	congestionMargin = time.Millisecond
	// In each lagInterval a share is multiplied by shareDecrease, or grows by shareIncrease.
	shareDecrease = 0.95
	shareIncrease = 0.004
	// minShare lets a member show when it has recovered.
	minShare = 0.02
	// A member with less than minHedgedShare is congested.
	minHedgedShare = 0.5
	// The leader gets no lookups while its followers' shares add up to followerSharesToExemptLeader.
	followerSharesToExemptLeader = 3
	// maxDrawCount bounds the draws for a key that its home member does not keep.
	maxDrawCount = 64
)

func (r *memberRecord) adjustShare(keepsUp bool, medianLatency time.Duration) {
	if keepsUp && r.latency.Get() <= medianLatency*3/2+congestionMargin {
		r.share = min(r.share+shareIncrease, 1)
	} else {
		r.share = max(r.share*shareDecrease, minShare)
	}
}

// ExemptLeader limits the leader's share to what its followers lack. Every commit waits for the leader's
// apply, which lookups from a disk would slow down.
func ExemptLeader(members []Member, leaderAddress string) {
	missingShare := float64(followerSharesToExemptLeader)
	for _, member := range members {
		if member.Address != leaderAddress {
			missingShare -= member.Share
		}
	}
	for index := range members {
		if leader := &members[index]; leader.Address == leaderAddress {
			leader.Share = min(leader.Share, max(missingShare, 0))
		}
	}
}

// selectMember returns the index of the member that answers for slot. The slot determines a sequence of
// members, of which the first that keeps it wins. A change of one share therefore moves keys only to or
// from that member, and the caches of the others stay warm.
func selectMember(members []Member, slot Slot) int {
	draws := *rand.NewPCG(uint64(slot), 0)
	index := int(slot) % len(members)
	for range maxDrawCount {
		draw := draws.Uint64()
		if float64(draw>>32) < members[index].Share*(1<<32) {
			return index
		}
		index = int(uint32(draw) % uint32(len(members)))
	}
	return slices.IndexFunc(members, func(member Member) bool { return member.Share > 0 })
}
