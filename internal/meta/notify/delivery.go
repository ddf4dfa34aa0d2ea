package notify

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/query"
)

const (
	// pollInterval is the pause after a queue's last event. It lets events accumulate, which bounds the requests.
	pollInterval = 10 * time.Millisecond
	// The delay after a failure doubles between these bounds, until the destination accepts an event.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// delivery sends one queue with one version of its destination's settings.
//
// It reads a page, and repeats what is left of it until the destination has accepted all. Only then does it read the
// next page, so the first arrivals of a key's events are in order, whichever leader sends them.
type delivery struct {
	*Runner
	destination *model.Destination
	queueID     uint64
	stop        context.CancelFunc

	acceptedCount, failureCount prometheus.Counter

	// pending is the rest of the page, and next the sequence after that page.
	pending    []message
	next       uint64
	retryDelay time.Duration

	mutex sync.Mutex
	// progress has what the destination has accepted. Only run's goroutine changes it.
	progress indexcmd.AcknowledgeEvents
	// lastError is nil if the last attempt has succeeded.
	lastError error
}

func (d *delivery) run(ctx context.Context) {
	target, err := openSink(d.destination)
	if err != nil {
		d.recordOutcome(err)
		return
	}
	defer target.close()
	wait.RunSteps(ctx, nil, func() time.Duration {
		isBusy, err := d.sendStep(ctx, target)
		if ctx.Err() == nil {
			d.recordOutcome(err)
		}
		switch {
		case err != nil:
			d.retryDelay = min(max(2*d.retryDelay, minRetryDelay), maxRetryDelay)
			return d.retryDelay
		case isBusy:
			return 0
		}
		return pollInterval
	})
}

// sendStep makes one attempt. isBusy means that more is known to be left.
func (d *delivery) sendStep(ctx context.Context, target sink) (isBusy bool, err error) {
	queue, page, ids, err := d.readPage(ctx, target.getPageSize())
	if len(d.pending) == 0 {
		// A discard may have removed the only events of the last page that the destination had not accepted.
		d.mutex.Lock()
		d.progress.Head = d.next
		d.mutex.Unlock()
	}
	if err != nil || queue == nil {
		return false, err
	}
	for position := range page {
		d.pending, d.next = append(d.pending, encodeMessage(&page[position], ids)), page[position].Sequence+1
	}
	if loss := queue.UnreportedLoss; loss != (change.Loss{}) && loss != d.progress.ReportedLoss {
		if err := target.sendNotice(ctx, encodeLossNotice(loss)); err != nil {
			return false, err
		}
		d.mutex.Lock()
		d.progress.ReportedLoss = loss
		d.mutex.Unlock()
	}
	if len(d.pending) == 0 {
		return false, nil
	}
	remaining, err := target.sendMessages(ctx, d.pending)
	d.recordProgress(remaining)
	return len(remaining) > 0 || d.next < queue.Tail, err
}

// readPage returns a nil queue if nothing may be sent now. It returns no events while some are pending.
func (d *delivery) readPage(
	ctx context.Context, pageSize int,
) (queue *change.Queue, page []change.QueuedEvent, ids *model.IDCodec, err error) {
	var viewedIndex model.LogIndex
	err = d.index.ReadView(func(v *query.View) {
		position := v.FindEventQueue(d.queueID)
		// A restored backup may have a destination that was removed, and its receivers could not read the objects yet.
		if position < 0 || v.Settings.IsClosed {
			return
		}
		found := &v.EventQueues[position]
		d.next = max(d.next, found.Head)
		d.pending = slices.DeleteFunc(d.pending, func(m message) bool { return m.sequence < found.Head })
		if len(d.pending) == 0 && d.next < found.Tail {
			page, ids = v.ReadEvents(d.queueID, d.next, pageSize), model.NewIDCodec(v.IDKey)
		}
		if len(page)+len(d.pending) > 0 || found.UnreportedLoss != (change.Loss{}) {
			queue, viewedIndex = found, v.Position.Index
		}
	})
	if err == nil && queue != nil {
		err = d.waitUntilStored(ctx, viewedIndex) // Invariant I8: a restore must not take back what was announced.
	}
	return queue, page, ids, err
}

// recordProgress replaces d.pending by what remains of it.
func (d *delivery) recordProgress(remaining []message) {
	if acceptedCount := len(d.pending) - len(remaining); acceptedCount > 0 {
		d.retryDelay = 0
		d.acceptedCount.Add(float64(acceptedCount))
	}
	// No event that the destination lacks is older than until.
	head, until := d.next, d.pending[len(d.pending)-1].time
	if len(remaining) > 0 {
		head, until = remaining[0].sequence, remaining[0].time
	}
	d.pending = remaining
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.progress.Head, d.progress.DeliveredUntil = head, until
}

func (d *delivery) recordOutcome(err error) {
	d.mutex.Lock()
	previous := d.lastError
	d.lastError = err
	d.mutex.Unlock()
	if err == nil {
		return
	}
	d.failureCount.Inc()
	if previous == nil {
		d.failureLog.Do(func() {
			d.logger.Warn("cannot deliver events; they stay in the backlog",
				"destination", d.destination.Name, "error", err)
		})
	}
}

func (d *delivery) getState() (indexcmd.AcknowledgeEvents, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.progress, d.lastError
}
