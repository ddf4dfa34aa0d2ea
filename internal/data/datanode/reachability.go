package datanode

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// An address that worked is checked again after heartbeatsPerAddressCheck heartbeats, and at least
	// addressCheckInterval. Each check costs a member a handshake, so a fleet of any size makes at most 25 a second.
	heartbeatsPerAddressCheck = 40
	addressCheckInterval      = 10 * time.Second
	// addressRetryDelay follows a failed check.
	addressRetryDelay = time.Second
	// maxAddressFailureCount failed checks in a row revoke an earlier success.
	maxAddressFailureCount = 3
)

// reachability knows whether other processes can connect to the advertised address. Heartbeats and backfill
// use only outgoing connections, so without it a node that nobody can read from would count as a copy.
type reachability struct {
	isVerified atomic.Bool
	// failure is nil unless the checks have failed and isVerified is false.
	failure atomic.Pointer[error]
	// heartbeatInterval is the time.Duration in the last reply.
	heartbeatInterval atomic.Int64

	// These belong to the checking goroutine.
	failureCount int
	errorLog     rate.Sometimes
}

func (r *reachability) getCheckInterval() time.Duration {
	return max(addressCheckInterval, heartbeatsPerAddressCheck*time.Duration(r.heartbeatInterval.Load()))
}

// recordCheck returns the delay until the next check.
func (r *reachability) recordCheck(address, failure string, logger *slog.Logger) time.Duration {
	if failure == "" {
		r.failureCount = 0
		r.failure.Store(nil)
		r.isVerified.Store(true)
		return r.getCheckInterval()
	}
	r.failureCount++
	if r.failureCount >= maxAddressFailureCount || !r.isVerified.Load() {
		var err error = model.Errorf(model.CodeUnavailable,
			"no metadata node can connect to the advertised address %s (%s): check --advertise and the firewall",
			address, failure)
		r.failure.Store(&err)
		r.isVerified.Store(false)
		r.errorLog.Do(func() { logger.Error("this node counts as down", "error", err) })
	}
	return addressRetryDelay
}

// isAddressCheckUseful is false for a verified node whose heartbeats are unanswered. No leader would learn the result,
// and the members may be busy with the handshakes of a whole fleet.
func (n *node) isAddressCheckUseful() bool {
	interval := time.Duration(n.reachability.heartbeatInterval.Load())
	return !n.reachability.isVerified.Load() || n.wasHeartbeatAnsweredWithin(interval+time.Second)
}

// checkAddress keeps the last result while no metadata node answers.
func (n *node) checkAddress(ctx context.Context) {
	var backoff wait.Backoff
	n.reachability.errorLog.Interval = errorLogInterval
	request := &wire.CheckAddressRequest{Address: n.registration.Address, StartID: n.registration.StartID}
	wait.RunSteps(ctx, nil, func() time.Duration {
		// The jitter spreads the nodes that have started together.
		addJitter := func(delay time.Duration) time.Duration { return delay/2 + rand.N(delay) }
		if !n.isAddressCheckUseful() {
			return addJitter(n.reachability.getCheckInterval())
		}
		response, err := n.meta.CheckAddress(ctx, request)
		if err != nil && n.reachability.isVerified.Load() {
			// The members may be overloaded, and nothing waits for this check.
			return addJitter(n.reachability.getCheckInterval())
		} else if err != nil || ctx.Err() != nil {
			return backoff.Advance(minHeartbeatDelay, maxRetryDelay)
		}
		backoff.Reset()
		return addJitter(n.reachability.recordCheck(request.Address, response.Failure, n.logger))
	})
}

func (n *node) handleGetStartID(context.Context, *rpc.Empty) (*uint64, error) {
	return &n.registration.StartID, nil
}
