// Package hedge runs a request as overlapping attempts, so that a late or failed node costs a short
// delay and not a timeout. Blob reads, blob writes and index reads each supply a Plan.
//
// Run lets the plan start attempts, and waits for an outcome or for the plan's delay. The first
// outcome that the plan accepts ends the request. After any other outcome, and after the delay, the
// plan may start more. Attempts are asynchronous calls, so none needs a goroutine, and a late one
// can still win.
//
// For example, a plan asks node A with a delay of 10 ms. A is frozen, so the plan is told that it is
// late, and asks B. B reports an error at 11 ms, and the plan asks C, whose outcome it accepts at
// 12 ms. When A resumes, its outcome is discarded.
package hedge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
)

// ErrContextEnded is the error of a Run whose context ended first.
var ErrContextEnded = errors.New("the context ended before an attempt succeeded")

// Plan decides the attempts of one request. Its methods run on the goroutine that called Run.
type Plan[Outcome any] interface {
	// StartAttempts starts the attempts that are due, if any, and returns the longest wait for an
	// outcome. isLate means that the previous wait has expired. An error ends the request.
	StartAttempts(reporter Reporter[Outcome], isLate bool) (delay time.Duration, err error)
	// AcceptOutcome reports whether outcome ends the request.
	AcceptOutcome(outcome Outcome) bool
}

// Runner reuses the timers and queues of finished requests. The zero value is ready, and is safe
// for concurrent use.
type Runner[Outcome any] struct{ queues sync.Pool }

// Run returns the first outcome that plan accepts, an error of plan, or ErrContextEnded.
func (r *Runner[Outcome]) Run(ctx context.Context, plan Plan[Outcome]) (accepted Outcome, err error) {
	queue, isReused := r.queues.Get().(*outcomeQueue[Outcome])
	if !isReused {
		queue = &outcomeQueue[Outcome]{wakeups: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	}
	defer r.queues.Put(queue)
	defer queue.reset()

	reporter := Reporter[Outcome]{queue, queue.generation}
	for isLate := false; ; {
		delay, err := plan.StartAttempts(reporter, isLate)
		if err != nil {
			return accepted, err
		}
		outcome, hasOutcome := queue.awaitOutcome(ctx, delay)
		switch {
		case hasOutcome && plan.AcceptOutcome(outcome):
			return outcome, nil
		case ctx.Err() != nil:
			return accepted, ErrContextEnded
		}
		isLate = !hasOutcome
	}
}

// Reporter receives the outcomes of one request.
type Reporter[Outcome any] struct {
	queue      *outcomeQueue[Outcome]
	generation uint64
}

// Report passes outcome to Plan.AcceptOutcome, unless the request ends first. It does not block, and
// any goroutine may call it at any time.
func (r Reporter[Outcome]) Report(outcome Outcome) {
	r.queue.mutex.Lock()
	isCurrent := r.queue.generation == r.generation
	if isCurrent {
		r.queue.outcomes = append(r.queue.outcomes, outcome)
	}
	r.queue.mutex.Unlock()
	if isCurrent {
		wait.Notify(r.queue.wakeups)
	}
}

// outcomeQueue serves one request at a time.
type outcomeQueue[Outcome any] struct {
	timer *time.Timer
	// wakeups holds a token if outcomes may have an element.
	wakeups chan struct{}

	mutex sync.Mutex
	// generation counts the requests that have ended.
	generation uint64
	outcomes   []Outcome
}

// awaitOutcome returns no outcome once delay has passed or ctx has ended. An outcome has priority
// over both, so a caller that is scheduled late does not hedge an attempt that has succeeded.
func (q *outcomeQueue[Outcome]) awaitOutcome(
	ctx context.Context, delay time.Duration,
) (outcome Outcome, hasOutcome bool) {
	q.timer.Reset(delay)
	for isExpired := false; ; {
		outcome, hasOutcome = q.popOutcome()
		if hasOutcome || isExpired {
			return outcome, hasOutcome
		}
		select {
		case <-q.wakeups:
		case <-q.timer.C:
			isExpired = true
		case <-ctx.Done():
			isExpired = true
		}
	}
}

func (q *outcomeQueue[Outcome]) popOutcome() (outcome Outcome, hasOutcome bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.outcomes) == 0 {
		return outcome, false
	}
	outcome = q.outcomes[0]
	q.outcomes = slices.Delete(q.outcomes, 0, 1)
	return outcome, true
}

func (q *outcomeQueue[Outcome]) reset() {
	q.timer.Stop()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.outcomes)
	q.generation, q.outcomes = q.generation+1, q.outcomes[:0]
}
