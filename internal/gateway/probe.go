package gateway

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/proxy"
	"photostore/internal/gateway/sigv4"
)

const (
	// A peer on Linux delays its acknowledgement by 40 ms.
	minProbePollInterval, maxProbePollInterval = time.Millisecond, 10 * time.Millisecond
	// maxHandshakeTime bounds the time for which Linux retransmits a SYN-ACK.
	maxHandshakeTime = 2 * time.Minute
)

var errPossibleRetransmission = errors.New("its target changed while its connection to the proxy may have been " +
	"interrupted, and its date does not show that it is new; repeat it on a new connection")

// readClientLink follows the assignment of arrivedAt.
func (r *requester) readClientLink(request *http.Request) {
	r.clientLink = proxy.ParseClientLink(request.Header.Get(proxy.ClientLinkHeader))
	if r.clientLink == (proxy.ClientLink{}) {
		return
	}
	r.isBehindNginx = request.Header[proxy.ConfirmUploadHeader] != nil
	r.headerLag = -1
	if signedAt, err := sigv4.ParseRequestTime(request); err == nil {
		age := r.server.clock.getUptime() - r.arrivedAt
		r.headerLag = time.Since(signedAt) - age
	}
}

// describeSilence returns nil unless a connection between the client and the gateway was silent before sendingAt.
func (r *requester) describeSilence(sendingAt uptime) *metaclient.Silence {
	origin := r.server.clock.origin
	var beforeProxy *metaclient.Silence
	if start, isFound := r.findClientSilence(sendingAt); isFound {
		if provenAt := uptime(r.sendingAt.Load()); provenAt != 0 {
			start = provenAt
		}
		beforeProxy = &metaclient.Silence{Start: origin.Add(start), Probe: r.refuseRetransmission}
		if start <= r.silentSince {
			return beforeProxy
		}
	}
	if sendingAt-r.silentSince <= metaclient.MaxUndetectedDelay || r.isProven.Load() {
		return beforeProxy
	}
	return &metaclient.Silence{Start: origin.Add(r.silentSince), Probe: r.probeClient, Next: beforeProxy}
}

// findClientSilence returns the earliest time at which the client can have sent a request that its kernel may have
// retransmitted to a proxy. Bytes that are on time by the request's date count as sent at once.
func (r *requester) findClientSilence(sendingAt uptime) (start uptime, isFound bool) {
	link := r.clientLink
	isOnTime := func(lag time.Duration) bool {
		return r.headerLag >= 0 && metaclient.IsOnTime(max(0, lag-link.GetTransitTime()))
	}
	lagAtProxy := r.headerLag - link.HoldTime
	isHeaderOnTime := isOnTime(r.headerLag) || (lagAtProxy > -metaclient.MaxUndetectedDelay && isOnTime(lagAtProxy))
	if link.IdleTime > r.getMaxPromptGap() && !isHeaderOnTime {
		return r.earliestArrival - link.IdleTime, true
	}
	mayHaveStalled := r.hasStalled.Load() || link.HoldTime > r.getMaxPromptGap()
	return r.earliestArrival - link.HoldTime, mayHaveStalled && !isOnTime(r.headerLag+sendingAt-r.arrivedAt)
}

// getMaxPromptGap bounds the time without a byte from a client behind a proxy that loses no packet.
func (r *requester) getMaxPromptGap() time.Duration {
	return metaclient.MaxUndetectedDelay + r.clientLink.GetTransitTime()
}

// refuseRetransmission is the probe of a client behind a proxy, which nothing can reach. It always fails.
func (r *requester) refuseRetransmission(context.Context) (time.Duration, error) {
	proxy.CloseClientLink(r.writer.Header(), r.isBehindNginx)
	return 0, errPossibleRetransmission
}

// probeClient proves that the TCP peer is there. An open socket acknowledges new data, and a closed one answers
// with a reset.
func (r *requester) probeClient(ctx context.Context) (roundTrip time.Duration, _ error) {
	r.socket.admission.Slot.BeginWait()
	defer r.socket.admission.Slot.EndWait()
	httpserver.SendFirstByte(r.writer)
	err := r.socket.FlushSpool()
	for interval := minProbePollInterval; err == nil; interval = min(2*interval, maxProbePollInterval) {
		info, infoErr := r.socket.getTCPInfo()
		// A reset also empties the send queue, so this check comes second.
		if err := r.CheckConnected(); err != nil {
			return 0, err
		}
		if infoErr == nil && info.Unacked+info.Notsent_bytes == 0 {
			r.isProven.Store(true)
			return getMinRoundTrip(info), nil
		}
		err = wait.Sleep(ctx, interval)
	}
	return 0, err
}

// getMinRoundTrip returns zero if the kernel has no sample. Unlike a measured duration, it includes no pause or loss.
func getMinRoundTrip(info *unix.TCPInfo) time.Duration {
	if info.Min_rtt == math.MaxUint32 {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}
