package logwriter

import "sync"

// Queue is a bounded buffer of lines, which one goroutine passes to a destination in batches. It is
// safe for concurrent use.
type Queue struct {
	wakeups, closing, closed chan struct{}

	mutex sync.Mutex
	next  batch
}

type batch struct {
	lines        []byte
	droppedCount int
	written      chan struct{}
}

// NewQueue returns a Queue whose goroutine calls writeBatch until Close. droppedCount is the number of
// lines that were dropped since the previous batch. writeBatch may block, and must not retain lines.
func NewQueue(writeBatch func(lines []byte, droppedCount int)) *Queue {
	q := &Queue{
		wakeups: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{}),
		next: batch{written: make(chan struct{})},
	}
	go func() {
		defer close(q.closed)
		var current batch
		for isClosing := false; !isClosing; {
			select {
			case <-q.wakeups:
			case <-q.closing:
				isClosing = true
			}
			q.mutex.Lock()
			current, q.next = q.next, batch{lines: current.lines[:0], written: make(chan struct{})}
			q.mutex.Unlock()
			writeBatch(current.lines, current.droppedCount)
			close(current.written)
		}
	}()
	return q
}

// AddLine copies line, and returns a channel that is closed once it has been written. If the queue would
// then exceed maxQueuedBytes, AddLine drops the line and returns nil.
func (q *Queue) AddLine(line []byte, maxQueuedBytes int) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.next.lines) == 0 {
		select {
		case q.wakeups <- struct{}{}:
		default:
		}
	}
	if len(q.next.lines)+len(line) > maxQueuedBytes {
		q.next.droppedCount++
		return nil
	}
	q.next.lines = append(q.next.lines, line...)
	return q.next.written
}

func (q *Queue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.next.lines) == 0
}

// Close returns a channel that is closed once the queued lines have been written. Later lines are lost.
func (q *Queue) Close() <-chan struct{} {
	close(q.closing)
	return q.closed
}
