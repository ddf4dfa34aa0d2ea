package gateway

import (
	"context"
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

// readClientLink takes the header of a request that arrived no earlier than arrivedAt, on the wall clock.
func readClientLink(header http.Header, arrivedAt time.Time) proxy.ClientLink {
	link := proxy.ParseClientLink(header.Get(proxy.ClientLinkHeader))
	if link.IdleTime == 0 {
		return link
	}
	// nginx knows only the age of the connection. A request that is on time was not sent before its date.
	signedAt, err := sigv4.ParseRequestTime(header)
	if lag := arrivedAt.Sub(signedAt); err == nil && metaclient.IsOnTime(lag) {
		link.IdleTime = min(link.IdleTime, lag)
	}
	return link
}

// describeSilence returns nil unless a connection between the client and the gateway was silent before sendingAt.
func (r *requester) describeSilence(sendingAt uptime) *metaclient.Silence {
	start, clientSilentSince := sendingAt, r.earliestArrival-r.clientLink.IdleTime
	probesPeer := sendingAt-r.silentSince > metaclient.MaxUndetectedDelay && !r.isProven.Load()
	if probesPeer {
		start = r.silentSince
	}
	awaitsClose := r.clientLink != proxy.ClientLink{} && sendingAt-clientSilentSince > metaclient.MaxUndetectedDelay &&
		!r.hasAwaitedClose.Load()
	if awaitsClose {
		start = min(start, clientSilentSince)
	}
	if start == sendingAt {
		return nil
	}
	probe := func(ctx context.Context) (roundTrip time.Duration, err error) {
		var transitTime time.Duration
		if awaitsClose {
			transitTime, err = r.awaitClose(ctx, sendingAt)
		}
		if probesPeer && err == nil {
			roundTrip, err = r.probeClient(ctx)
		}
		return transitTime + roundTrip, err
	}
	return &metaclient.Silence{Start: r.server.clock.origin.Add(start), Probe: probe}
}

// awaitClose fails if the proxy closes its connection within the time that the FIN of its client takes.
// transitTime is zero for a request that is delayed already, whose deadline must stay in the past.
func (r *requester) awaitClose(ctx context.Context, sendingAt uptime) (transitTime time.Duration, _ error) {
	r.socket.admission.Slot.BeginWait()
	defer r.socket.admission.Slot.EndWait()
	if r.server.clock.getUptime()-sendingAt <= metaclient.MaxUndetectedDelay {
		transitTime = r.clientLink.GetTransitTime()
	}
	if err := wait.Sleep(ctx, proxy.AcknowledgementTime+r.clientLink.GetTransitTime()); err != nil {
		return 0, err
	}
	r.hasAwaitedClose.Store(true)
	return transitTime, r.CheckConnected()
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
