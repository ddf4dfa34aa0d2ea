package spool

import (
	"context"
	"time"
)

// A client is slow once the gateway has waited SlowWait for its next ProgressSize bytes, which is
// less than 2.6 MB/s.
const (
	SlowWait     = 100 * time.Millisecond
	ProgressSize = 256 << 10
)

// Output is a client's socket that may divert the bytes of a response to a Queue.
type Output interface {
	// IsSpooling reports whether written bytes are waiting in a Queue.
	IsSpooling() bool
	// FlushSpool waits until the client has taken those bytes.
	FlushSpool() error
}

type outputKey struct{}

// WithOutput returns the context for the requests whose responses go to output.
func WithOutput(ctx context.Context, output Output) context.Context {
	return context.WithValue(ctx, outputKey{}, output)
}

// GetSpoolingOutput returns nil unless the response to the request of ctx is being spooled.
func GetSpoolingOutput(ctx context.Context) Output {
	output, isPresent := ctx.Value(outputKey{}).(Output)
	if isPresent && output.IsSpooling() {
		return output
	}
	return nil
}
