package reconcile

import (
	"context"
	"time"
)

// alarm finds the earliest of several times.
type alarm struct{ at time.Time }

func (a *alarm) include(at time.Time) {
	if at.Before(a.at) {
		a.at = at
	}
}

// runSteps calls step until ctx ends, each time after the delay that it returned or a wakeup.
func runSteps(ctx context.Context, wakeup <-chan struct{}, step func() time.Duration) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		timer.Reset(step())
		select {
		case <-timer.C:
		case <-wakeup:
		case <-ctx.Done():
		}
	}
}
