// Package logwriter keeps a blocked log destination, such as a full pipe, from blocking a node.
package logwriter

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// writeTimeout is far below the election timeout, because the Raft loop logs too.
	writeTimeout   = 50 * time.Millisecond
	maxQueuedBytes = 1 << 20
)

// Writer takes one line in each call. Write normally returns once the destination has the line, so
// a crash loses none. After one line has waited for writeTimeout, no call waits until the
// destination has caught up, and lines beyond maxQueuedBytes are dropped.
type Writer struct {
	queue     *Queue
	isBlocked atomic.Bool
}

// New returns a Writer whose goroutine runs until Close. That goroutine calls reportDropped after a
// gap; reportDropped may write to destination, but not to the Writer.
func New(destination io.Writer, reportDropped func(lineCount int)) *Writer {
	w := &Writer{}
	w.queue = NewQueue(func(lines []byte, droppedCount int) {
		// Another writer of the same pipe could interleave its bytes with a write of many lines.
		for line := range bytes.Lines(lines) {
			_, _ = destination.Write(line) // There is no other destination for this error.
		}
		if droppedCount > 0 {
			reportDropped(droppedCount)
		}
		if w.queue.isEmpty() {
			w.isBlocked.Store(false)
		}
	})
	return w
}

func (w *Writer) Write(line []byte) (int, error) {
	if written := w.queue.AddLine(line, maxQueuedBytes); written != nil && !w.isBlocked.Load() {
		select {
		case <-written:
		case <-time.After(writeTimeout):
			w.isBlocked.Store(true)
		}
	}
	return len(line), nil
}

// Close ends the goroutine after the queued lines. No call of Write may follow.
func (w *Writer) Close() { w.queue.Close() }
