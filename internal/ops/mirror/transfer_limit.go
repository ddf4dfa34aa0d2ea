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
	// transferLimitDivisor divides the limit after a timeout. A transfer raises the limit by one if it needs at
	// most that fraction of its timeout.
	transferLimitDivisor = 4
)

// transferLimiter keeps the transfers that share a slow link from all timing out. The zero value has no limit
// until the first timeout.
type transferLimiter struct {
	mutex              sync.Mutex
	limit, activeCount int
	// reductionCount lets the transfers that began before a reduction cause no further one.
	reductionCount int
	waiters        []chan struct{}
}

// runTransfer waits for a slot, and then gives transfer the duration timeout.
func (l *transferLimiter) runTransfer(
	ctx context.Context, timeout time.Duration, transfer func(context.Context) error,
) error {
	reductionCount := l.acquireSlot()
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := transfer(ctx)
	networkErr, isNetworkErr := errors.AsType[net.Error](err)
	duration := time.Since(startedAt)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch isTimeout := duration >= timeout || isNetworkErr && networkErr.Timeout(); {
	case isTimeout && reductionCount == l.reductionCount:
		l.limit = max(minTransferLimit, l.activeCount/transferLimitDivisor)
		l.reductionCount++
	case err == nil && l.limit != 0 && duration <= timeout/transferLimitDivisor:
		l.limit++
	}
	l.activeCount--
	l.admitWaiters()
	return err
}

// acquireSlot returns reductionCount. It needs no context, because the active transfers end with the mirror's.
func (l *transferLimiter) acquireSlot() int {
	admitted := make(chan struct{})
	l.mutex.Lock()
	l.waiters = append(l.waiters, admitted)
	l.admitWaiters()
	l.mutex.Unlock()
	<-admitted
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.reductionCount
}

// admitWaiters needs mutex.
func (l *transferLimiter) admitWaiters() {
	for len(l.waiters) > 0 && (l.limit == 0 || l.activeCount < l.limit) {
		close(l.waiters[0])
		l.waiters = l.waiters[1:]
		l.activeCount++
	}
}
