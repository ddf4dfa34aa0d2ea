package dataclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/ring"
)

// maxHoldTime is how often a held write is planned again without an event, for the penalties that end with time.
const maxHoldTime = 200 * time.Millisecond

// heldWrites are the writes for which no partition is usable. They sleep until the map changes or a probe ends, and
// share one poll of the map, so that their number adds no load. The zero value is ready.
type heldWrites struct {
	count atomic.Int32
	// wakeCount is incremented under mutex.
	wakeCount atomic.Uint64

	mutex sync.Mutex
	// wakeup is nil unless a write has waited since the last wakeAll.
	wakeup    chan struct{}
	isPolling bool
}

func (h *heldWrites) isAnyWaiting() bool { return h.count.Load() > 0 }

func (h *heldWrites) wakeAll() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.wakeCount.Add(1)
	if h.wakeup != nil {
		close(h.wakeup)
		h.wakeup = nil
	}
}

// holdWrite waits for a reason to plan a write again. wakeCount is the value from before the write was planned, and
// placementMap is the map that it was planned with.
func (c *Client) holdWrite(ctx context.Context, wakeCount uint64, placementMap *ring.Map) error {
	h := &c.heldWrites
	h.count.Add(1)
	defer h.count.Add(-1)
	h.mutex.Lock()
	if h.wakeCount.Load() != wakeCount || c.maps.GetMap() != placementMap {
		h.mutex.Unlock()
		return nil
	}
	if h.wakeup == nil {
		h.wakeup = make(chan struct{})
	}
	wakeup := h.wakeup
	if !h.isPolling {
		h.isPolling = true
		go c.pollMap(placementMap)
	}
	h.mutex.Unlock()
	select {
	case <-wakeup:
	case <-time.After(maxHoldTime):
	case <-ctx.Done():
		return describeCancellation(ctx)
	}
	return nil
}

// pollMap wakes the held writes at each map that follows known, until none is left.
func (c *Client) pollMap(known *ring.Map) {
	h := &c.heldWrites
	for isPolling := true; isPolling; {
		_, _ = c.refreshMapAfterDelay(context.Background()) // After a failure, each write ends at its own timeout.
		if current := c.maps.GetMap(); current != known {
			known = current
			h.wakeAll()
		}
		h.mutex.Lock()
		isPolling = h.isAnyWaiting()
		h.isPolling = isPolling
		h.mutex.Unlock()
	}
}
