// Package memberclock gives every gateway the median of the metadata members' wall clocks. Salvage orders
// the uploads of different gateways by their times, and their own clocks may differ by minutes.
package memberclock

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const measurementInterval = time.Second

// Clock is safe for concurrent use. Its zero value is the local clock.
type Clock struct {
	mutex sync.Mutex
	// offsets has each member's time since the Unix epoch minus the local uptime, by address. A step of the local
	// wall clock changes none. A member that is down keeps its entry.
	offsets map[string]time.Duration
	// medianOffset is zero before the first reading.
	medianOffset atomic.Int64
}

// localTime is a reading of the host's clocks.
type localTime struct {
	wall time.Time
	// uptime includes the host's suspensions, unlike Go's monotonic clock.
	uptime time.Duration
}

func readLocalTime() localTime {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // It fails only for an unknown clock.
	return localTime{wall: time.Now(), uptime: time.Duration(uptime.Nano())}
}

// computeOffset returns the offset of a clock that shows reading at t.
func (t localTime) computeOffset(reading time.Time) time.Duration {
	return time.Duration(reading.UnixNano()) - t.uptime
}

// GetTime returns the members' time.
func (c *Clock) GetTime() time.Time { return c.convertTime(readLocalTime()) }

func (c *Clock) convertTime(local localTime) time.Time {
	if offset := c.medianOffset.Load(); offset != 0 {
		return time.Unix(0, offset).Add(local.uptime)
	}
	return local.wall
}

// FollowMembers measures the members' clocks until ctx ends.
func (c *Clock) FollowMembers(ctx context.Context, client *metaclient.Client) {
	_, _ = client.RefreshState(ctx) // After a failure, the client's own probes bring the state.
	wait.Repeat(ctx, measurementInterval, func() {
		state := client.GetState()
		ctx, cancel := context.WithTimeout(ctx, measurementInterval)
		defer cancel()
		var calls sync.WaitGroup
		for _, address := range state.Members {
			calls.Go(func() {
				sentAt := readLocalTime()
				reading, err := wire.MethodReadClock.Call(ctx, client.GetTransport(), address, &rpc.Empty{})
				if err == nil {
					c.recordReading(state.Members, address, time.UnixMilli(reading.Time), sentAt, readLocalTime())
				}
			})
		}
		calls.Wait()
	})
}

// recordReading changes a member's offset only as far as the reading proves it wrong. The delays of
// messages therefore never disturb a clock that is right.
func (c *Clock) recordReading(members []string, address string, reading time.Time, sentAt, receivedAt localTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.offsets == nil {
		c.offsets = map[string]time.Duration{}
	}
	// The member has truncated reading to milliseconds.
	lowest, highest := receivedAt.computeOffset(reading), sentAt.computeOffset(reading)+time.Millisecond
	localOffset := receivedAt.computeOffset(receivedAt.wall)
	c.offsets[address] = min(max(cmp.Or(c.offsets[address], localOffset), lowest), highest)
	maps.DeleteFunc(c.offsets, func(known string, _ time.Duration) bool { return !slices.Contains(members, known) })
	offsets := slices.Sorted(maps.Values(c.offsets))
	// The local clock decides between the two middle values of an even count.
	c.medianOffset.Store(int64(min(max(localOffset, offsets[(len(offsets)-1)/2]), offsets[len(offsets)/2])))
}
