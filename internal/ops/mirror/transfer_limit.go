package mirror

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	minTransferLimit = 8
	// transferLimitDivisor divides the limit after a timeout.
	transferLimitDivisor = 4
	// minSuccessRatio is the ratio of successful to timed-out bytes from which a timeout shows no congestion.
	minSuccessRatio = 4
	// requestOverhead, in bytes, is added to the length of each transfer.
	requestOverhead = 1 << 10
)

// transferLimiter keeps the transfers that share a slow link from all timing out. The zero value has no limit
// until the first timeout.
type transferLimiter struct {
	mutex       sync.Mutex
	limit       float64
	activeCount int
	totals      transferTotals
	waiters     []chan struct{}
}

type transferTotals struct {
	// reductionCount lets the transfers that began before a reduction cause no further one.
	reductionCount                 int
	successfulBytes, timedOutBytes int64
}

// showsCongestion reports whether the transfers that have ended since initial call for a reduction.
func (t transferTotals) showsCongestion(initial transferTotals) bool {
	return t.reductionCount == initial.reductionCount &&
		t.successfulBytes-initial.successfulBytes < minSuccessRatio*(t.timedOutBytes-initial.timedOutBytes)
}

// runTransfer waits for a slot, and then gives transfer a timeout for length bytes.
func (l *transferLimiter) runTransfer(ctx context.Context, length int64, transfer func(context.Context) error) error {
	timeout := requestTimeout + time.Duration(length/minUploadRate)*time.Second
	initial := l.acquireSlot()
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := transfer(ctx)
	networkErr, isNetworkErr := errors.AsType[net.Error](err)
	duration := time.Since(startedAt)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch isTimeout := duration >= timeout || isNetworkErr && networkErr.Timeout(); {
	case isTimeout:
		l.totals.timedOutBytes += length + requestOverhead
		if l.activeCount > minTransferLimit && l.totals.showsCongestion(initial) {
			l.limit = float64(max(minTransferLimit, l.activeCount/transferLimitDivisor))
			l.totals.reductionCount++
		}
	case err == nil:
		l.totals.successfulBytes += length + requestOverhead
		// On a saturated link, the square makes the durations approach the timeout without exceeding it.
		if unusedFraction := 1 - duration.Seconds()/timeout.Seconds(); l.limit != 0 {
			l.limit += unusedFraction * unusedFraction
		}
	}
	l.activeCount--
	l.admitWaiters()
	return err
}

// acquireSlot needs no context, because the active transfers end with the mirror's.
func (l *transferLimiter) acquireSlot() transferTotals {
	admitted := make(chan struct{})
	l.mutex.Lock()
	l.waiters = append(l.waiters, admitted)
	l.admitWaiters()
	l.mutex.Unlock()
	<-admitted
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.totals
}

// admitWaiters needs mutex.
func (l *transferLimiter) admitWaiters() {
	for len(l.waiters) > 0 && (l.limit == 0 || l.activeCount < int(l.limit)) {
		close(l.waiters[0])
		l.waiters = l.waiters[1:]
		l.activeCount++
	}
}
