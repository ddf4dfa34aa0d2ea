package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testDelay = 10 * time.Millisecond

var errNoAttemptLeft = errors.New("every attempt has failed")

type scriptedAttempt struct {
	name      string
	latency   time.Duration
	isFailure bool
}

// scriptedPlan starts the next attempt whenever it is asked to.
type scriptedPlan struct {
	unstarted    []scriptedAttempt
	pendingCount int
	lateCount    int
}

func (p *scriptedPlan) StartAttempts(reporter Reporter[scriptedAttempt], isLate bool) (time.Duration, error) {
	if isLate {
		p.lateCount++
	}
	if len(p.unstarted) > 0 {
		attempt := p.unstarted[0]
		p.unstarted, p.pendingCount = p.unstarted[1:], p.pendingCount+1
		time.AfterFunc(attempt.latency, func() { reporter.Report(attempt) })
	}
	if p.pendingCount == 0 {
		return 0, errNoAttemptLeft
	}
	return testDelay, nil
}

func (p *scriptedPlan) AcceptOutcome(attempt scriptedAttempt) bool {
	p.pendingCount--
	return !attempt.isFailure
}

func TestRunReturnsTheFirstAcceptedOutcome(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		attempts  []scriptedAttempt
		winner    string
		elapsed   time.Duration
		lateCount int
		err       error
	}{
		"prompt":         {[]scriptedAttempt{{"a", ms, false}, {"b", ms, false}}, "a", ms, 0, nil},
		"failed":         {[]scriptedAttempt{{"a", ms, true}, {"b", ms, false}}, "b", 2 * ms, 0, nil},
		"late":           {[]scriptedAttempt{{"a", 50 * ms, false}, {"b", ms, false}}, "b", 11 * ms, 1, nil},
		"late but first": {[]scriptedAttempt{{"a", 12 * ms, false}, {"b", 5 * ms, false}}, "a", 12 * ms, 1, nil},
		"all failed":     {[]scriptedAttempt{{"a", ms, true}, {"b", ms, true}}, "", 2 * ms, 0, errNoAttemptLeft},
		"timeout":        {[]scriptedAttempt{{"a", time.Hour, false}}, "", 95 * ms, 9, ErrContextEnded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 95*ms)
				defer cancel()
				var runner Runner[scriptedAttempt]
				plan, startTime := &scriptedPlan{unstarted: test.attempts}, time.Now()
				winner, err := runner.Run(ctx, plan)
				require.Equal(t, test.err, err)
				require.Equal(t, test.winner, winner.name)
				require.Equal(t, test.elapsed, time.Since(startTime))
				require.Equal(t, test.lateCount, plan.lateCount)
			})
		})
	}
}

func TestLateOutcomeDoesNotReachALaterRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runner Runner[scriptedAttempt]
		// Each loser reports while the next request waits on the same queue.
		for range 100 {
			winner, err := runner.Run(t.Context(), &scriptedPlan{unstarted: []scriptedAttempt{
				{name: "loser", latency: testDelay + 2*time.Millisecond}, {name: "winner", latency: time.Millisecond},
			}})
			require.NoError(t, err)
			require.Equal(t, "winner", winner.name)
		}
	})
}
