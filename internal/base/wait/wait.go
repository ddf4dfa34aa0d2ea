// Package wait has the delays, periodic loops and wakeups that goroutines share.
package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or ctx.Err() if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Repeat calls action at once and then every interval, until ctx ends. It skips the calls that a
// slow action or a paused process has missed.
func Repeat(ctx context.Context, interval time.Duration, action func()) {
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		action()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// Notify leaves a token in wakeups, a channel of capacity 1, without blocking.
func Notify(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// RunSteps calls step until ctx ends: at once, and then after the delay that step returned or after
// a token in wakeups, which may be nil. A worker that is a step function can also run on a simulated clock.
func RunSteps(ctx context.Context, wakeups <-chan struct{}, step func() time.Duration) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		timer.Reset(step())
		select {
		case <-timer.C:
		case <-wakeups:
		case <-ctx.Done():
		}
	}
}
