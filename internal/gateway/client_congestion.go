package gateway

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// One check asks the kernel about at most maxInspectedCount connections. A congestion begins only if
	// minSenderCount of them have bytes in flight. Its bound leaves fewer, so minBoundedSenderCount sustain it.
	maxInspectedCount     = 128
	minSenderCount        = 32
	minBoundedSenderCount = 4
	// A peer is near, like a load balancer, if a round trip has taken less than nearRoundTrip. No access network adds
	// to its delay, so nearQueueDelay shows a congestion, and nearRoundTrip sustains one. The kernel keeps the host's
	// own queue shorter than congestedQueueDelay.
	nearRoundTrip    = 5 * time.Millisecond
	nearQueueDelay   = 25 * time.Millisecond
	maxNearPeerCount = 4096
	// tcpRecoveryState is TCP_CA_Recovery. The one state above it follows a retransmission timeout.
	tcpRecoveryState = 3
)

// socketSample is the kernel's state of a client's connection.
type socketSample struct {
	peer netip.Addr
	*unix.TCPInfo
}

// clientCongestion finds a bottleneck that the clients have in common. The zero value is ready.
type clientCongestion struct {
	// nearPeers outlasts the connections. One that opens during a congestion never sees a short round trip.
	nearPeers map[netip.Addr]bool
}

// checkSamples reports whether nearly all senders queue, or most are repairing a loss at this instant. A client's
// own poor network affects only that client.
func (c *clientCongestion) checkSamples(samples []socketSample, wasCongested bool) bool {
	minCount, nearDelay := minSenderCount, nearQueueDelay
	if wasCongested {
		minCount, nearDelay = minBoundedSenderCount, nearRoundTrip
	}
	if c.nearPeers == nil || len(c.nearPeers) >= maxNearPeerCount {
		c.nearPeers = map[netip.Addr]bool{}
	}
	senderCount, queueingCount, recoveringCount := 0, 0, 0
	for _, sample := range samples {
		roundTrip := time.Duration(sample.Rtt) * time.Microsecond
		shortest := time.Duration(sample.Min_rtt) * time.Microsecond
		if shortest < nearRoundTrip {
			c.nearPeers[sample.peer] = true
		}
		// A single segment may be waiting for a delayed acknowledgement.
		if sample.Unacked < 2 {
			continue
		}
		senderCount++
		if roundTrip-shortest >= congestedQueueDelay || (c.nearPeers[sample.peer] && roundTrip >= nearDelay) {
			queueingCount++
		}
		if sample.Ca_state >= tcpRecoveryState {
			recoveringCount++
		}
	}
	// The average of a connection that has just been idle does not show the queue yet.
	return senderCount >= minCount && (10*queueingCount >= 9*senderCount || 2*recoveringCount > senderCount)
}

// sampleSockets omits the connections that have been closed.
func (t *socketTable) sampleSockets() (samples []socketSample) {
	for _, open := range t.listRecentSockets() {
		if info, err := open.getTCPInfo(); err == nil {
			samples = append(samples, socketSample{open.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), info})
		}
	}
	return samples
}

// listRecentSockets returns up to maxInspectedCount connections that have a request or have just had one. The
// kernel can still hold its whole response.
func (t *socketTable) listRecentSockets() (recent []*clientSocket) {
	now := t.clock.getUptime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for open := range t.sockets {
		if open.isInRequest.Load() || open.readWait.getWait(now) < maxDeliveryTime {
			if recent = append(recent, open); len(recent) == maxInspectedCount {
				break
			}
		}
	}
	return recent
}
