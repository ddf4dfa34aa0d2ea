package metanode

import (
	"context"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

const (
	clockPollInterval = time.Second
	clockPollTimeout  = 500 * time.Millisecond
	maxIndexTimeLag   = time.Minute
	// clockWaitInterval separates the checks whether a term's first poll has ended.
	clockWaitInterval = 5 * time.Millisecond
)

// groupClock bounds the wall time by the clocks of a majority of the voters, so that no minority of wrong
// clocks makes an object seem older than it is. The bounds are equal if an odd group has answered completely.
type groupClock struct {
	// At measuredAt, a majority was at or after earliest, and a majority at or before latest. Both are in
	// milliseconds since the Unix epoch.
	measuredAt       time.Time
	earliest, latest int64
}

// newGroupClock returns nil unless readings, which it sorts, has a majority of voterCount.
func newGroupClock(measuredAt time.Time, readings []int64, voterCount int) *groupClock {
	majority := voterCount/2 + 1
	if len(readings) < majority {
		return nil
	}
	slices.Sort(readings)
	return &groupClock{measuredAt, readings[len(readings)-majority], readings[majority-1]}
}

// limitLatest takes the readings of c and the estimates for the voters that have not answered. They never
// raise earliest, by which lifecycle rules delete.
func (c *groupClock) limitLatest(estimates []int64, voterCount int) {
	c.latest = max(c.earliest, min(c.latest, newGroupClock(c.measuredAt, estimates, voterCount).latest))
}

// readBounds extrapolates with the monotonic clock.
func (c *groupClock) readBounds(now time.Time) (earliest, latest time.Time) {
	elapsed := now.Sub(c.measuredAt)
	return time.UnixMilli(c.earliest).Add(elapsed), time.UnixMilli(c.latest).Add(elapsed)
}

func isClockAdvance(command indexcmd.Command) bool {
	return command.Maintenance != nil && command.Maintenance.AdvanceClock != nil
}

// needsClockAdvance reports whether request changes objects while the index's time is still that from before
// a stop of the cluster. A slow gateway's timestamps would then be believed.
func needsClockAdvance(request *wire.CommitRequest, indexTime, now time.Time) bool {
	return request.Timing != nil && len(request.Timing.Arrivals) > 0 && now.Sub(indexTime) > maxIndexTimeLag
}

func (n *leaderTerm) runClockPolls(ctx context.Context) {
	wait.RunSteps(ctx, nil, func() time.Duration {
		if n.pollClocks(ctx); n.clock.Load() == nil {
			return maintenanceInterval
		}
		return clockPollInterval
	})
}

// pollClocks keeps the previous clock if no majority answers.
func (n *leaderTerm) pollClocks(termCtx context.Context) {
	ctx, cancel := context.WithTimeout(termCtx, clockPollTimeout)
	defer cancel()
	voters := slices.DeleteFunc(n.group.ListMembers(),
		func(member statusapi.MetaNodeStatus) bool { return member.Role == "learner" })
	startedAt := time.Now()
	var mutex sync.Mutex
	var readings []int64
	var calls sync.WaitGroup
	var addresses []string
	for _, voter := range voters {
		addresses = append(addresses, voter.Address)
		calls.Go(func() {
			if !n.clocks.readClock(ctx, n.client.GetTransport(), voter.Address) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			readings = append(readings, n.clocks.estimateReadings(startedAt, voter.Address)...)
			// A paused member must not delay the first step of a term.
			clock := newGroupClock(startedAt, readings, len(voters))
			if clock != nil && clock.latest-clock.earliest <= clockPollTimeout.Milliseconds() {
				n.clock.Store(clock)
			}
		})
	}
	calls.Wait()
	if clock := newGroupClock(startedAt, readings, len(voters)); clock != nil {
		clock.limitLatest(n.clocks.estimateReadings(startedAt, addresses...), len(voters))
		clock.limitLatestByDataHosts(termCtx, n.index.GetMap(),
			func(ctx context.Context, address string) (*wire.ClockReading, error) {
				return wire.MethodReadClock.Call(ctx, n.client.GetTransport(), address, &rpc.Empty{})
			})
		n.clock.Store(clock)
	}
}

// readWallTime returns the bounds of groupClock.
func (n *leaderTerm) readWallTime() (earliest, latest time.Time, isKnown bool) {
	if clock := n.clock.Load(); clock != nil {
		earliest, latest = clock.readBounds(time.Now())
		return earliest, latest, true
	}
	return time.Time{}, time.Time{}, false
}
