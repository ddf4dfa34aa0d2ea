package metaclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/average"
)

const (
	// failurePenalty is the latency that is recorded for a member that refused or failed a read.
	failurePenalty = time.Second
	// In a group of more than maxSmallGroupSize members, a follower's read waits for a whole round of
	// the leader, so it is faster than a read at the leader only if the leader is saturated. The
	// leader is therefore chosen until its average is leaderPreference times a follower's.
	maxSmallGroupSize = 3
	leaderPreference  = 3
)

// router chooses the member for each request. Its knowledge is only a hint: a wrong choice costs
// time and never correctness.
type router struct {
	seeds []string
	// sparesLeader sends the reads of a large group to its followers. A fleet of data nodes reads most after an outage,
	// when every commit waits for the leader too.
	sparesLeader bool
	// isGroupSilent is set from a read that no member has answered until the next answer, which may be a refusal.
	isGroupSilent atomic.Bool

	mutex sync.Mutex
	// addresses are the members, followed by the seeds that are not members. The seeds stay,
	// because a member may be known under two addresses.
	addresses   []string
	memberCount int
	// latencies holds a moving average of each address's read latency.
	latencies map[string]*average.Latency
	leader    string
	// leaderCtx ends when another leader becomes known.
	leaderCtx    context.Context
	cancelLeader context.CancelFunc
}

func newRouter(seeds []string) *router {
	r := &router{seeds: seeds, addresses: slices.Clone(seeds), latencies: map[string]*average.Latency{}}
	// Clients that start together begin with different members.
	rand.Shuffle(len(seeds), func(i, j int) { r.addresses[i], r.addresses[j] = r.addresses[j], r.addresses[i] })
	r.leaderCtx, r.cancelLeader = context.WithCancel(context.Background())
	return r
}

// updateGroup records the leader and the members that a metadata node reported.
func (r *router) updateGroup(leader string, members []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leader != "" && leader != r.leader {
		r.cancelLeader()
		r.leader = leader
		r.leaderCtx, r.cancelLeader = context.WithCancel(context.Background())
	}
	if len(members) == 0 || slices.Equal(members, r.addresses[:r.memberCount]) {
		return
	}
	r.addresses, r.memberCount = slices.Clone(members), len(members)
	for _, seed := range r.seeds {
		if !slices.Contains(members, seed) {
			r.addresses = append(r.addresses, seed)
		}
	}
}

// getLeader returns the last known leader, if any, and a context that ends when it is replaced.
func (r *router) getLeader() (string, context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.leader, r.leaderCtx
}

// getAddresses returns the members and the seeds. The caller does not modify them.
func (r *router) getAddresses() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.addresses
}

// listMembers returns a copy of the members' addresses, or of the seeds while no member is known.
func (r *router) listMembers() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.addresses[:cmp.Or(r.memberCount, len(r.addresses))])
}

// chooseReader returns the address with the lowest latency, apart from those in excluded, and that
// latency. An idle leader wins, since it needs no forwarded ReadIndex. As it gets busier, clients
// move to the followers.
func (r *router) chooseReader(excluded []string) (best string, bestLatency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range r.addresses {
		latency := r.getLatency(address).Get()
		if address == r.leader && r.memberCount > maxSmallGroupSize {
			continue
		}
		if !slices.Contains(excluded, address) && (best == "" || latency < bestLatency) {
			best, bestLatency = address, latency
		}
	}
	leaderLatency := r.getLatency(r.leader).Get()
	isLeaderAvailable := r.leader != "" && !slices.Contains(excluded, r.leader)
	isLeaderPreferred := leaderLatency <= leaderPreference*bestLatency
	if r.sparesLeader {
		isLeaderPreferred = bestLatency >= backgroundHedgeDelay
	}
	if r.memberCount > maxSmallGroupSize && isLeaderAvailable && (best == "" || isLeaderPreferred) {
		return r.leader, leaderLatency
	}
	return best, bestLatency
}

// drawReader is chooseReader for a read that needs no leader. It spreads those over the members that answer before
// the fastest would be hedged.
func (r *router) drawReader(excluded []string) (address string, latency time.Duration) {
	address, latency = r.chooseReader(excluded)
	maxLatency := max(hedgeFactor*latency, minLookupHedgeDelay)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	candidateCount := 0
	for _, member := range r.addresses[:r.memberCount] {
		if r.getLatency(member).Get() <= maxLatency && !slices.Contains(excluded, member) {
			if candidateCount++; rand.IntN(candidateCount) == 0 {
				address = member
			}
		}
	}
	return address, latency
}

// recordLatency adds a sample to an address's average.
func (r *router) recordLatency(address string, sample time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getLatency(address).AddSample(sample)
}

func (r *router) getLatency(address string) *average.Latency {
	if r.latencies[address] == nil {
		r.latencies[address] = &average.Latency{}
	}
	return r.latencies[address]
}
