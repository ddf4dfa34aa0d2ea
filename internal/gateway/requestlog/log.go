// Package requestlog writes one JSON line for each S3 request, without making a request wait.
//
// Requests append their lines to a bounded buffer, and one goroutine writes it to the destination.
// If the destination stalls or fails, the goroutine retries and the buffer fills. Further lines are
// then dropped, those of low priority first. No loss is silent:
//
//   - A metric counts dropped lines, and the line "lines dropped" marks the gap in the log itself.
//   - The log starts with "log opened" and ends with "log closed". Two starts without an end
//     between them mean that the process died, and may have lost its last lines.
package requestlog

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/logwriter"
)

const (
	// maxPendingSize holds about 7 s of lines at 8,000 writes a second. As much again may be in the
	// batch that is being written.
	maxPendingSize = 16 << 20
	// maxWriteSize is PIPE_BUF. The kernel does not interleave such a write with one to standard error.
	maxWriteSize = 4096
	// batchInterval lets lines accumulate, so that they share a system call.
	batchInterval = 10 * time.Millisecond
	retryInterval = 250 * time.Millisecond
	closeTimeout  = 5 * time.Second
)

// Priority decides which lines are dropped first.
type Priority int

const (
	// LowPriority lines are dropped while the buffer is half full.
	LowPriority Priority = iota
	// HighPriority lines are dropped only while the buffer is full.
	HighPriority
)

// Log is safe for concurrent use.
type Log struct {
	nodeName     string
	destination  io.Writer
	logger       *slog.Logger
	encoders     [2]slog.Handler
	droppedTotal prometheus.Counter
	queue        *logwriter.Queue
}

// New starts a log. logger receives the errors of destination. metrics may be nil.
func New(destination io.Writer, nodeName string, logger *slog.Logger, metrics prometheus.Registerer) *Log {
	l := &Log{
		destination: destination, nodeName: nodeName, logger: logger,
		droppedTotal: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "photostore_gateway_request_log_dropped_lines_total",
			Help: "Lines of the request log that were dropped because its destination stalled or failed.",
		}),
	}
	l.queue = logwriter.NewQueue(l.writeBatch)
	l.encoders[LowPriority] = l.newEncoder(lineWriter{l, maxPendingSize / 2})
	l.encoders[HighPriority] = l.newEncoder(lineWriter{l, maxPendingSize})
	l.AddLine(HighPriority, "log opened")
	return l
}

func (l *Log) newEncoder(writer io.Writer) slog.Handler {
	return slog.NewJSONHandler(writer, nil).WithAttrs([]slog.Attr{slog.String("node", l.nodeName)})
}

// AddLine buffers or drops one line. It never waits for the destination.
func (l *Log) AddLine(priority Priority, message string, attributes ...slog.Attr) {
	encodeLine(l.encoders[priority], message, attributes...)
}

func encodeLine(encoder slog.Handler, message string, attributes ...slog.Attr) {
	record := slog.NewRecord(time.Now().UTC(), slog.LevelInfo, message, 0)
	record.AddAttrs(attributes...)
	_ = encoder.Handle(context.Background(), record) // It writes to memory.
}

// Close writes the buffered lines, and gives up after closeTimeout.
func (l *Log) Close() {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		<-l.queue.Close()
		l.writeMarker("log closed")
	}()
	select {
	case <-closed:
	case <-time.After(closeTimeout):
		l.logger.Error("the request log's destination did not take the last lines", "timeout", closeTimeout)
	}
}

// lineWriter receives one whole line in each call.
type lineWriter struct {
	log     *Log
	maxSize int
}

func (w lineWriter) Write(line []byte) (int, error) {
	if w.log.queue.AddLine(line, w.maxSize) == nil {
		w.log.droppedTotal.Inc()
	}
	return len(line), nil
}

func (l *Log) writeBatch(lines []byte, droppedCount int) {
	l.writeLines(lines)
	if droppedCount > 0 {
		l.writeMarker("lines dropped", slog.Int("count", droppedCount))
		l.logger.Error("dropped lines of the request log", "count", droppedCount)
	}
	time.Sleep(batchInterval)
}

// writeMarker writes a line that bypasses the buffer, and so is never dropped.
func (l *Log) writeMarker(message string, attributes ...slog.Attr) {
	var line bytes.Buffer
	encodeLine(l.newEncoder(&line), message, attributes...)
	l.writeLines(line.Bytes())
}

// writeLines returns once the destination has taken every byte.
func (l *Log) writeLines(lines []byte) {
	for isFailing := false; len(lines) > 0; {
		size := bytes.LastIndexByte(lines[:min(len(lines), maxWriteSize)], '\n') + 1
		if size == 0 {
			size = bytes.IndexByte(lines, '\n') + 1
		}
		count, err := l.destination.Write(lines[:size])
		lines = lines[count:]
		if err != nil && !isFailing {
			l.logger.Error("cannot write the request log; retrying", "error", err)
		}
		isFailing = err != nil
		if isFailing {
			time.Sleep(retryInterval)
		}
	}
}
