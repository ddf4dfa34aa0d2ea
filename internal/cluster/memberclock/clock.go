// Package memberclock gives every gateway the median of the metadata members' wall clocks. Salvage orders
// the uploads of different gateways by their times, and their own clocks may differ by minutes.
package memberclock

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const measurementInterval = time.Second

// Clock is safe for concurrent use. Its zero value is the local clock.
type Clock struct {
	mutex sync.Mutex
	// offsets has each member's clock minus the local one, by address. A member that is down keeps its entry.
	offsets      map[string]time.Duration
	medianOffset atomic.Int64
}

// GetOffset returns what to add to the local wall clock.
func (c *Clock) GetOffset() time.Duration { return time.Duration(c.medianOffset.Load()) }

// FollowMembers measures the members' clocks until ctx ends.
func (c *Clock) FollowMembers(ctx context.Context, client *metaclient.Client) {
	_, _ = client.RefreshState(ctx) // After a failure, the client's own probes bring the state.
	wait.Repeat(ctx, measurementInterval, func() {
		state := client.GetState()
		if state.Format < model.Format4 {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, measurementInterval)
		defer cancel()
		var calls sync.WaitGroup
		for _, address := range state.Members {
			calls.Go(func() {
				sentAt := time.Now()
				reading, err := wire.MethodReadClock.Call(ctx, client.GetTransport(), address, &rpc.Empty{})
				if err == nil {
					c.recordReading(state.Members, address, time.UnixMilli(reading.Time), sentAt, time.Now())
				}
			})
		}
		calls.Wait()
	})
}

// recordReading changes a member's offset only as far as the reading proves it wrong. The delays of
// messages therefore never disturb a clock that is right.
func (c *Clock) recordReading(members []string, address string, reading, sentAt, receivedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.offsets == nil {
		c.offsets = map[string]time.Duration{}
	}
	// The member has truncated reading to milliseconds.
	lowest, highest := reading.Sub(receivedAt), reading.Sub(sentAt)+time.Millisecond
	c.offsets[address] = min(max(c.offsets[address], lowest), highest)
	maps.DeleteFunc(c.offsets, func(known string, _ time.Duration) bool { return !slices.Contains(members, known) })
	offsets := slices.Sorted(maps.Values(c.offsets))
	// The local clock decides between the two middle values of an even count.
	c.medianOffset.Store(int64(min(max(0, offsets[(len(offsets)-1)/2]), offsets[len(offsets)/2])))
}
