package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
)

const (
	pollInterval         = 200 * time.Millisecond
	progressInterval     = 2 * time.Second
	scanProgressInterval = 5 * time.Second
)

// waitWithProgress polls until describe reports that the work is done or has failed, and prints the
// progress on standard error. It repeats a request that fails, so it outlasts elections.
func waitWithProgress[State any](
	ctx context.Context, request func() (State, error), describe func(State) (progress string, isDone bool, err error),
) error {
	for reportedAt := (time.Time{}); ; {
		state, err := request()
		progress := fmt.Sprint("retrying: ", err)
		if err == nil {
			var isDone bool
			progress, isDone, err = describe(state)
			if isDone || err != nil {
				return err
			}
		}
		if time.Since(reportedAt) >= progressInterval && ctx.Err() == nil {
			fmt.Fprintln(os.Stderr, progress)
			reportedAt = time.Now()
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("stopped waiting; the work continues: %w", err)
		}
	}
}

// newProgressPrinter returns a function that prints a line on standard error, at most once in each
// scanProgressInterval and not in the first. It is safe for concurrent use.
func newProgressPrinter() func(format string, arguments ...any) {
	limiter := rate.NewLimiter(rate.Every(scanProgressInterval), 1)
	limiter.Allow()
	return func(format string, arguments ...any) {
		if limiter.Allow() {
			fmt.Fprintf(os.Stderr, format+"\n", arguments...)
		}
	}
}
