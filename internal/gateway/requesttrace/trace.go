// Package requesttrace records what a request names, and for what it has waited.
package requesttrace

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// Phase is a kind of wait. The waits of a large transfer overlap, so their sum can exceed its duration.
type Phase int

// The phases. A wait for Admission can lie within one for Data.
const (
	Admission Phase = iota
	Lookup
	Query
	Data
	Commit
	Client
	PhaseCount
)

func (p Phase) String() string {
	return [PhaseCount]string{"admission", "lookup", "query", "data", "commit", "client"}[p]
}

// Subject describes a request. Bucket is empty unless the bucket exists.
type Subject struct{ RequestID, Operation, Bucket, Key string }

// Trace belongs to the current request of one connection. Its Record methods are safe for concurrent use, and do
// nothing for a nil Trace.
type Trace struct {
	durations [PhaseCount]atomic.Int64
	// Subject belongs to the connection's goroutine.
	Subject Subject

	mutex               sync.Mutex
	slowestNode         string
	slowestNodeDuration time.Duration
}

type traceKey struct{}

// WithTrace returns the context of the requests that trace describes.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// GetTrace returns nil if ctx has none.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}

// Reset begins the next request.
func (t *Trace) Reset() {
	for phase := range t.durations {
		if t.durations[phase].Load() != 0 {
			t.durations[phase].Store(0)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Subject, t.slowestNode, t.slowestNodeDuration = Subject{}, "", 0
}

// RecordDuration adds to a phase.
func (t *Trace) RecordDuration(phase Phase, duration time.Duration) {
	if t != nil {
		t.durations[phase].Add(int64(duration))
	}
}

// RecordWait adds the time since startedAt to a phase. It suits a defer statement.
func (t *Trace) RecordWait(phase Phase, startedAt time.Time) {
	t.RecordDuration(phase, time.Since(startedAt))
}

// RecordDataNode takes the duration of a call to a data node, which may be unanswered.
func (t *Trace) RecordDataNode(name string, duration time.Duration) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if duration > t.slowestNodeDuration {
		t.slowestNode, t.slowestNodeDuration = name, duration
	}
}

// GetDuration returns the sum of a phase.
func (t *Trace) GetDuration(phase Phase) time.Duration {
	return time.Duration(t.durations[phase].Load())
}

// ListAttributes returns the subject, the phases and the slowest data node, for a log line.
func (t *Trace) ListAttributes() []slog.Attr {
	attributes := []slog.Attr{
		slog.String("request_id", t.Subject.RequestID), slog.String("operation", t.Subject.Operation),
		slog.String("bucket", t.Subject.Bucket), slog.String("key", t.Subject.Key),
	}
	for phase := range PhaseCount {
		attributes = append(attributes, slog.Int64(phase.String()+"_ms", t.GetDuration(phase).Milliseconds()))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slowestNode != "" {
		attributes = append(attributes,
			slog.String("data_node", t.slowestNode), slog.Int64("data_node_ms", t.slowestNodeDuration.Milliseconds()))
	}
	return attributes
}
