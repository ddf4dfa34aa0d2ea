package metanode

import (
	"context"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus"
)

// maxClockSampleAge is the age of a member's last reading at which it has missed two polls.
const maxClockSampleAge = 2 * (clockPollInterval + clockPollTimeout)

// clockHistory has the last reading of each member's clock, by address, so that a member that is down still
// decides between two that disagree. Its zero value is ready, and it is safe for concurrent use.
type clockHistory struct{ samples sync.Map }

type clockSample struct {
	reading    int64
	receivedAt time.Time
}

// readClock reports whether the member at address has answered.
func (h *clockHistory) readClock(ctx context.Context, transport *rpc.Client, address string) bool {
	reading, err := wire.MethodReadClock.Call(ctx, transport, address, &rpc.Empty{})
	if err == nil {
		h.samples.Store(address, clockSample{reading.Time, time.Now()})
	}
	return err == nil
}

// estimateReadings extrapolates the known clocks among addresses to instant, with the monotonic clock.
func (h *clockHistory) estimateReadings(instant time.Time, addresses ...string) (readings []int64) {
	for _, address := range addresses {
		if value, isKnown := h.samples.Load(address); isKnown {
			sample := value.(clockSample)
			readings = append(readings, sample.reading+instant.Sub(sample.receivedAt).Milliseconds())
		}
	}
	return readings
}

// estimateOffset returns groupClock.earliest for the members at addresses that still answer, minus now.
// It is zero without a majority.
func (h *clockHistory) estimateOffset(now time.Time, addresses ...string) time.Duration {
	answering := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		sample, isKnown := h.samples.Load(address)
		return !isKnown || now.Sub(sample.(clockSample).receivedAt) > maxClockSampleAge
	})
	clock := newGroupClock(now, h.estimateReadings(now, answering...), len(addresses))
	if clock == nil {
		return 0
	}
	return time.Duration(clock.earliest-now.UnixMilli()) * time.Millisecond
}

// estimateGroupTime counts only the voters, as pollClocks does.
func (h *clockHistory) estimateGroupTime(now time.Time, status consensus.Status) time.Time {
	return now.Add(h.estimateOffset(now, status.Voters...))
}

// readMemberTime returns the time by which the index has dated the reports of mirrors.
func (n *node) readMemberTime() time.Time {
	return n.clocks.estimateGroupTime(time.Now(), n.group.GetStatus())
}

// runFollowerClockPolls keeps the history for the election that follows the leader's stop.
func (n *node) runFollowerClockPolls(ctx context.Context) {
	transport := rpc.NewClient(n.clientConfig.Credentials)
	defer transport.Close()
	wait.Repeat(ctx, clockPollInterval, func() {
		if n.controller.Load() != nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, clockPollTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, address := range n.group.GetStatus().Members {
			calls.Go(func() { n.clocks.readClock(ctx, transport, address) })
		}
		calls.Wait()
	})
}
