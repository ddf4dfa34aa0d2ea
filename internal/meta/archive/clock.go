package archive

import (
	"context"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

// Clock dates backups and archives by the cluster time, with which `restore --until` and `check-erased` compare them.
// Its zero value is ready, and it is safe for concurrent use.
type Clock struct{ lastReading atomic.Pointer[clockReading] }

// clockReading is the cluster time when this host's monotonic clock showed receivedAt.
type clockReading struct{ clusterTime, receivedAt time.Time }

// Synchronize reads the leader's cluster time. A leader of release 0.4.0 has none.
func (c *Clock) Synchronize(ctx context.Context, client *metaclient.Client) error {
	status, err := metaclient.CallLeader(ctx, client, wire.MethodGetStatus, &rpc.Empty{})
	if err == nil && status.Clock.Time != 0 {
		c.lastReading.Store(&clockReading{time.UnixMilli(status.Clock.Time), time.Now()})
	}
	return err
}

// ReadTime returns this host's time if that agrees with the cluster time, or if c is nil or has no reading.
func (c *Clock) ReadTime() time.Time {
	now := time.Now()
	if c == nil {
		return now
	}
	if reading := c.lastReading.Load(); reading != nil {
		estimate := reading.clusterTime.Add(now.Sub(reading.receivedAt))
		if estimate.Sub(now).Abs() > model.ClockTolerance {
			return estimate
		}
	}
	return now
}
