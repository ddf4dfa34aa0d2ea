package stream

import (
	"sync/atomic"
	"time"

	"photostore/internal/base/recordbatch"
)

// sendPacer belongs to the writing goroutine of a SendQueue. The zero value never delays a write.
type sendPacer struct {
	interval     *atomic.Int64
	lastSendTime time.Time
}

// computeDelay returns how long the queuedBytes that begin with first must wait, and expects their
// write after that.
func (p *sendPacer) computeDelay(first *OutgoingFrame, queuedBytes int) time.Duration {
	if p.interval == nil || p.interval.Load() == 0 || !first.IsPaced || queuedBytes >= recordbatch.MaxSize {
		return 0
	}
	now := time.Now()
	delay := max(time.Duration(p.interval.Load())-now.Sub(p.lastSendTime), 0)
	p.lastSendTime = now.Add(delay)
	return delay
}
