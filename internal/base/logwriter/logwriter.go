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
	maxQueuedLines = 4096
)

// Writer takes one line in each call. Write normally returns once the destination has the line, so
// a crash loses none. After one line has waited for writeTimeout, no call waits until the
// destination has caught up, and lines beyond maxQueuedLines are dropped.
type Writer struct {
	lines        chan queuedLine
	isBlocked    atomic.Bool
	droppedCount atomic.Int64
}

type queuedLine struct {
	text    []byte
	written chan struct{}
}

// New returns a Writer whose goroutine runs until Close. That goroutine calls reportDropped after a
// gap; reportDropped may write to destination, but not to the Writer.
func New(destination io.Writer, reportDropped func(lineCount int64)) *Writer {
	w := &Writer{lines: make(chan queuedLine, maxQueuedLines)}
	go func() {
		for line := range w.lines {
			_, _ = destination.Write(line.text) // There is no other destination for this error.
			if len(w.lines) == 0 {
				if lineCount := w.droppedCount.Swap(0); lineCount > 0 {
					reportDropped(lineCount)
				}
				w.isBlocked.Store(false)
			}
			close(line.written)
		}
	}()
	return w
}

func (w *Writer) Write(text []byte) (int, error) {
	line := queuedLine{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- line:
	default:
		w.droppedCount.Add(1)
		return len(text), nil
	}
	if !w.isBlocked.Load() {
		select {
		case <-line.written:
		case <-time.After(writeTimeout):
			w.isBlocked.Store(true)
		}
	}
	return len(text), nil
}

// Close ends the goroutine after the queued lines. No call of Write may follow.
func (w *Writer) Close() { close(w.lines) }
