package rpc

import (
	"sync/atomic"
	"time"

	"photostore/internal/base/recordbatch"
)

// WithPacing returns the same method, whose requests wait for the client's send interval.
func (m Method[Request, Response]) WithPacing() Method[Request, Response] {
	m.isPaced = true
	return m
}

// SetSendInterval sets the least time from a write on a connection to the next, if that begins with a
// paced request and is not full. A write costs a system call here and a wake-up in the peer, however
// many requests it holds. The default is zero.
func (c *Client) SetSendInterval(interval time.Duration) { c.sendInterval.Store(int64(interval)) }

// sendPacer belongs to the writing goroutine of a sendQueue. The zero value never delays a write.
type sendPacer struct {
	interval     *atomic.Int64
	lastSendTime time.Time
}

// computeDelay returns how long the queuedBytes that begin with first must wait, and expects their
// write after that.
func (p *sendPacer) computeDelay(first *outgoingFrame, queuedBytes int) time.Duration {
	if p.interval == nil || p.interval.Load() == 0 || !first.isPaced || queuedBytes >= recordbatch.MaxSize {
		return 0
	}
	now := time.Now()
	delay := max(time.Duration(p.interval.Load())-now.Sub(p.lastSendTime), 0)
	p.lastSendTime = now.Add(delay)
	return delay
}
