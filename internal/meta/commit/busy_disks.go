package commit

// A frame costs a hard disk a seek and a flush. While the log nodes report that their disks are busy with reads,
// the leader therefore sends fewer frames, and to fewer nodes. journal/write-slots.md has the measurements.
//
//   - A frame waits gatherDelay, because the writes of one slot propose their commits at about the same time.
//   - While uploads arrive, deletes and the leader's own entries wait up to sharedFrameDelay for the frame of the next
//     slot. A frame of their own would take the disks' time, and delay that one.
//   - It goes to no spare node. A node whose queue is long refuses it at once instead, and the next one is asked.

import (
	"errors"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	gatherDelay = 10 * time.Millisecond
	// sharedFrameDelay is a slot of the gateways, plus the variation of its commits' duration.
	sharedFrameDelay = 125 * time.Millisecond
)

// queueTimeLimits[i] is the wire.AppendFrameRequest.MaxQueueTime for a node that has refused the frame i times.
var queueTimeLimits = [...]time.Duration{
	5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond, 35 * time.Millisecond,
}

// expectsUpload reports whether the next slot will probably need a frame on busy disks.
func (w *frameWriter) expectsUpload(now time.Time) bool {
	return w.hasBusyDisks && now.Sub(w.uploadSeenAt) < 2*sharedFrameDelay
}

// isGathering reports whether the frame that could start now waits for further entries.
func (w *frameWriter) isGathering(c *Core) bool {
	if !w.hasBusyDisks {
		return false
	}
	now := c.config.ReadClock()
	if w.gatherUntil.IsZero() {
		w.gatherUntil = now.Add(gatherDelay)
		if c.config.ScheduleTick != nil {
			c.config.ScheduleTick(gatherDelay)
		}
	}
	return now.Before(w.gatherUntil)
}

// errQueueTooLong is no failure of the node.
var errQueueTooLong = errors.New("the log node's disk has a long queue")

// limitQueueTimes returns a Network for the appends of the current delivery of s. A hedge is never refused.
func (w *frameWriter) limitQueueTimes(network Network, s *sender) Network {
	return func(call Call) {
		d := s.current
		request, done := call.Request.(*wire.AppendFrameRequest), call.Done
		if count := d.refusalCounts[request.Tail]; d.hasBusyDisks && d.hedgeCount == 0 && count < len(queueTimeLimits) {
			request.MaxQueueTime = queueTimeLimits[count]
		}
		call.Done = func(response any, err error) {
			if err == nil {
				w.hasBusyDisks = response.(*wire.TailState).HasBusyDisk
			} else if request.MaxQueueTime > 0 && model.CodeOf(err) == model.CodeOverloaded {
				d.refusalCounts[request.Tail]++
				err = errQueueTooLong
			}
			done(response, err)
		}
		network(call)
	}
}
