package datanode

import (
	"context"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/wire"
)

const (
	// maxRoundTripSample keeps an election from distorting the baseline of the round trip.
	maxRoundTripSample = 200 * time.Millisecond
	// The delay between heartbeats starts at minHeartbeatDelay and doubles while the node waits for
	// its registration or for a leader. After that the leader sets it.
	minHeartbeatDelay = 20 * time.Millisecond
	maxRetryDelay     = 500 * time.Millisecond
	// After logWaitTimeout, a node that waits only for other log nodes is ready. It serves reads, and an operator may
	// start the others only after it.
	logWaitTimeout = 3 * time.Second
	// errorLogInterval bounds how often a lasting heartbeat failure is logged.
	errorLogInterval = time.Minute
)

// sendHeartbeats registers the node and keeps it registered. Apart from joining a cluster it
// never touches the disk, so a stalled disk is reported and not mistaken for a stopped node.
func (n *node) sendHeartbeats(ctx context.Context) {
	var backoff wait.Backoff
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	lastServedAt := time.Now()
	wait.RunSteps(ctx, nil, func() time.Duration {
		request := n.membership.BuildRequest()
		n.addHealth(&request.Report)
		n.tail.addReport(&request.Report)
		n.addErasure(&request.Report)
		request.IsAddressUnverified = !n.reachability.isVerified.Load()
		sentAt := time.Now()
		reply, err := metaclient.CallLeader(ctx, n.meta, wire.MethodHeartbeat, request)
		if err == nil {
			n.heartbeatAnsweredAt.Store(new(time.Now()))
			n.load.recordRoundTrip(min(time.Since(sentAt), maxRoundTripSample))
			n.meta.SetRouteCheckDelay(reply.Interval)
			n.reachability.heartbeatInterval.Store(int64(reply.Interval))
			if err = n.membership.ApplyReply(reply); err == nil && !reply.IsWithheld {
				n.tail.release.Store(reply.TailRelease)
			}
		} else {
			n.membership.ApplyRefusal(err)
		}
		if ctx.Err() != nil {
			return 0
		}
		n.heartbeatError.Store(&err)
		n.tail.observeHeartbeat(n.meta.GetState().Format, err)
		if (err == nil && !reply.IsWithheld) || (err != nil && !strings.Contains(err.Error(), wire.WriteQuorumReason)) {
			lastServedAt = time.Now()
		}
		n.waitsForLog.Store(time.Since(lastServedAt) >= logWaitTimeout)
		if err != nil {
			errorLog.Do(func() { n.logger.Warn("heartbeat failed", "error", err) })
		} else if n.membership.HasAssignment() {
			backoff.Reset()
			return reply.Interval
		}
		return backoff.Advance(minHeartbeatDelay, maxRetryDelay)
	})
}

// addHealth adds what the health tracker has measured of the disk.
func (n *node) addHealth(report *wire.NodeReport) {
	health := n.health.getHealth()
	report.IsSlow, report.IsHung = health.isSlow, health.isHung
	report.DiskUtilization, report.Flash = n.queue.GetUtilization().GetTotal(), n.describeFlash()
	report.NeedsErasure = report.NeedsErasure || n.isFlashErasing()
	n.addUploadLog(report)
	if report.DiskError == "" && health.isStalled {
		report.DiskError = "the disk has completed no request for " + (stalledSampleCount * sampleInterval).String()
	}
}
