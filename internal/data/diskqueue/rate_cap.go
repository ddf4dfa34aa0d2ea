package diskqueue

import (
	"sync"
	"time"
)

// RateCap spaces the steps of one background activity by the operator's limit in bytes a second, where
// zero means no limit. The zero value is ready for use, and it is safe for concurrent use.
type RateCap struct {
	mutex   sync.Mutex
	readyAt time.Time
	// bytesPerSecond is the limit from which readyAt follows. Another limit makes readyAt void: one large
	// blob under a low limit costs hours, which must not outlast that limit.
	bytesPerSecond int64
}

// GetReadyTime returns when the activity may take its next step.
func (c *RateCap) GetReadyTime(bytesPerSecond int64) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if bytesPerSecond != c.bytesPerSecond {
		return time.Time{}
	}
	return c.readyAt
}

// ChargeBytes accounts for a step that began at start and has moved bytes. Concurrent steps add up.
func (c *RateCap) ChargeBytes(start time.Time, bytes, bytesPerSecond int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readyAt.Before(start) || bytesPerSecond != c.bytesPerSecond {
		c.readyAt, c.bytesPerSecond = start, bytesPerSecond
	}
	if bytesPerSecond > 0 {
		c.readyAt = c.readyAt.Add(scaleDuration(time.Second, float64(bytes)/float64(bytesPerSecond)))
	}
}
