package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/consensus/slowness"
)

// meanPingDelay separates an answer from the next ping. The delay is random, so that pings do not fall into step
// with a periodic pause of their receiver.
const meanPingDelay = 100 * time.Millisecond

// useDetector calls use, which must not block, under detectorMutex.
func (n *Node) useDetector(use func(*slowness.Detector)) {
	n.detectorMutex.Lock()
	defer n.detectorMutex.Unlock()
	use(n.detector)
}

// RecordWakeup is slowness.Detector.RecordWakeup.
func (n *Node) RecordWakeup(delay time.Duration) {
	n.useDetector(func(detector *slowness.Detector) { detector.RecordWakeup(delay) })
}

func (n *Node) handlePing(_ *rpc.Empty, _ *buffer.Buffer, responder rpc.Responder[wire.MemberLatencies]) {
	var latencies wire.MemberLatencies
	n.useDetector(func(detector *slowness.Detector) { latencies = detector.GetLatencies() })
	responder.Respond(&latencies, nil, nil)
}

// pingVoters pings each other voter, until the node stops.
func (n *Node) pingVoters() {
	for n.ctx.Err() == nil {
		status := n.GetStatus()
		ctx, cancel := n.deriveContext(n.ctx,
			func(current Status) bool { return current.MembershipIndex != status.MembershipIndex })
		var pingers sync.WaitGroup
		for _, address := range status.Voters {
			if address != n.config.Address {
				ping := func() time.Duration { return n.pingVoter(ctx, address) }
				pingers.Go(func() { wait.RunSteps(ctx, nil, ping) })
			}
		}
		<-ctx.Done()
		cancel()
		pingers.Wait()
	}
}

// pingVoter returns the delay before the next ping.
func (n *Node) pingVoter(ctx context.Context, address string) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	reply, err := wire.MethodRaftPing.Call(ctx, n.client, address, &rpc.Empty{})
	if err != nil {
		return probeTimeout
	}
	n.useDetector(func(detector *slowness.Detector) { detector.RecordPing(address, time.Since(start), *reply) })
	return meanPingDelay/2 + rand.N(meanPingDelay)
}

// handOverWhileSlow uses the real clock, because a process that is often paused misses most ticks of the core.
func (n *Node) handOverWhileSlow() {
	// A transfer that fails has refused proposals for up to 0.6 s.
	const retryInterval = 5 * time.Second
	var attemptedAt time.Time
	wait.RunSteps(n.ctx, nil, func() time.Duration {
		status := n.GetStatus()
		var successors []string
		var evidence string
		n.useDetector(func(detector *slowness.Detector) {
			successors = detector.EndWindow(status.Voters, status.Leader)
			evidence = detector.DescribeSlowness(n.config.Address)
		})
		if len(successors) > 0 && time.Since(attemptedAt) >= retryInterval {
			name, err := queryCore(n, func(core *replica.Core) (string, error) { return handOver(core, successors) })
			if err == nil {
				attemptedAt = time.Now()
				n.config.Logger.Warn("this leader is slow; transferring leadership",
					"successor", name, "cause", evidence)
			}
		}
		return slowness.Window
	})
}

// handOver transfers leadership to the first of successors that is healthy and has stored every committed entry.
func handOver(core *replica.Core, successors []string) (name string, _ error) {
	members, err := core.ListMembers()
	if err != nil {
		return "", err
	}
	for _, address := range successors {
		index := slices.IndexFunc(members, func(member wire.MemberStatus) bool { return member.Address == address })
		if index >= 0 && members[index].LagEntries == 0 && core.TransferLeadership(members[index].Name) == nil {
			return members[index].Name, nil
		}
	}
	return "", model.Errorf(model.CodeUnavailable, "no successor is healthy and has every committed entry")
}

// listMembers returns the leader's view of the group.
func (n *Node) listMembers() ([]wire.MemberStatus, error) {
	members, err := queryCore(n, (*replica.Core).ListMembers)
	n.useDetector(func(detector *slowness.Detector) {
		for index := range members {
			members[index].Slowness = detector.DescribeSlowness(members[index].Address)
		}
	})
	return members, err
}
