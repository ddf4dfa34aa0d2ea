package metaclient

import (
	"cmp"
	"context"
	"errors"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// leaderCheckInterval is how often the group is asked for its leader while a call is unanswered.
// A frozen leader reports no error, so only the other members can tell that it was replaced.
const leaderCheckInterval = 100 * time.Millisecond

// CallLeader calls method on the Raft leader and follows leader changes, until ctx ends or the
// request timeout passes. The method must tolerate repetition. A failure is
// model.CodeOutcomeUnknown if any attempt may have taken effect.
func CallLeader[Request, Response any](
	ctx context.Context, c *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout())
	defer cancel()
	var response *Response
	_, err := c.retryOnLeader(ctx, func(ctx context.Context, address string) (err error) {
		response, err = method.Call(ctx, c.transport, address, request)
		return err
	})
	return response, err
}

// LeaderAttempts classifies the attempts to send one request to the leader (invariant I2).
type LeaderAttempts struct {
	// isRepeated is set once an attempt without an answer may have taken effect.
	isRepeated bool
	// refusal is the error that a member sent, if all later attempts only timed out.
	refusal error
}

// RecordAttempt takes the error of an attempt, which may be nil, and reports whether it is the leader's answer.
func (a *LeaderAttempts) RecordAttempt(err error) (isFinal bool) {
	if !errors.Is(err, context.DeadlineExceeded) {
		a.refusal = nil
		if !isTransportFailure(err) && model.CodeOf(err) != model.CodeNotLeader {
			a.refusal = err
		}
	}
	switch model.CodeOf(err) {
	case model.CodeOutcomeUnknown:
		a.isRepeated = true
	case model.CodeNotLeader, model.CodeUnavailable, model.CodeOverloaded:
	default:
		return true
	}
	return false
}

// isTransportFailure is false for an error that a member sent, because the cause of an error stays in its process.
func isTransportFailure(err error) bool { return errors.Unwrap(err) != nil }

// DescribeTimeout returns the error of a request for which no attempt was final.
func (a *LeaderAttempts) DescribeTimeout(lastErr error) error {
	code := model.CodeUnavailable
	if a.isRepeated {
		code = model.CodeOutcomeUnknown
	}
	if a.refusal != nil && errors.Is(lastErr, a.refusal) {
		return model.Errorf(code, "the retries timed out: %w", lastErr)
	}
	if a.refusal != nil && lastErr != nil {
		return model.Errorf(code, "the retries timed out: %v; last attempt: %w", a.refusal, lastErr)
	}
	return model.Errorf(code, "no metadata leader answered in time: %w", cmp.Or(lastErr, context.DeadlineExceeded))
}

// retryOnLeader repeats call until a leader has answered it.
func (c *Client) retryOnLeader(
	ctx context.Context, call func(ctx context.Context, address string) error,
) (attempts LeaderAttempts, err error) {
	var backoff wait.Backoff
	maxDelay := max(maxRetryDelay, c.minHedgeInterval)
	for retryDelay := time.Duration(0); ; retryDelay = backoff.Advance(minRetryDelay, maxDelay) {
		leader, leaderCtx := c.router.getLeader()
		if leader != "" {
			err = c.callWhileLeader(ctx, leaderCtx, leader, func(ctx context.Context) error {
				return call(ctx, leader)
			})
			if model.CodeOf(err) == model.CodeUnavailable && isTransportFailure(err) {
				c.checkRoute(leader)
			}
			if attempts.RecordAttempt(err) {
				return attempts, err
			}
		}
		select {
		case <-time.After(retryDelay):
		case <-leaderCtx.Done():
		case <-ctx.Done():
		}
		if leaderCtx.Err() == nil {
			if _, refreshError := c.RefreshState(ctx); err == nil {
				err = refreshError
			}
		}
		if ctx.Err() != nil {
			return attempts, attempts.DescribeTimeout(err)
		}
	}
}

// SetRouteCheckDelay sets how long a call to the leader is unanswered before a relay is sought, at most a third of its
// timeout. A search costs the members five handshakes, and all nodes of a fleet find their leader late at once.
func (c *Client) SetRouteCheckDelay(delay time.Duration) {
	c.routeCheckDelay.Store(int64(min(delay, requestTimeout/3)))
}

// checkRoute seeks no relay for a background client while no member answers, because only a member can be one.
func (c *Client) checkRoute(leader string) {
	if c.minHedgeInterval == 0 || !c.router.isGroupSilent.Load() {
		c.transport.CheckRoute(leader)
	}
}

// callWhileLeader runs call and cancels it when leaderCtx ends.
func (c *Client) callWhileLeader(
	ctx, leaderCtx context.Context, leader string, call func(ctx context.Context) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leaderCtx, cancel)()
	interval := max(leaderCheckInterval, c.minHedgeInterval)
	routeCheckAt := time.Now().Add(time.Duration(c.routeCheckDelay.Load()))
	watcher := time.AfterFunc(interval, func() {
		if c.minHedgeInterval > 0 && c.isLeaderReplaced(ctx, leaderCtx, leader) {
			return
		}
		var backoff wait.Backoff
		wait.RunSteps(ctx, nil, func() time.Duration {
			if !time.Now().Before(routeCheckAt) {
				c.checkRoute(leader)
			}
			_, _ = c.RefreshState(ctx) // Only the routing hints in the answer matter.
			// The leader is confirmed, and may be late because of the checks of a thousand background clients.
			return backoff.Advance(interval, max(interval, 4*c.minHedgeInterval))
		})
	})
	defer watcher.Stop()
	return call(ctx)
}

// isLeaderReplaced asks one other member. It spares a background client the handshakes of a route check, which a whole
// fleet would start at the same moment after a leader has frozen.
func (c *Client) isLeaderReplaced(ctx, leaderCtx context.Context, leader string) bool {
	address, _ := c.router.chooseReader([]string{leader})
	if address == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxHedgeDelay)
	defer cancel()
	c.startMemberRead(ctx, address, nil, func(readOutcome) { cancel() })
	<-ctx.Done()
	return leaderCtx.Err() != nil
}
