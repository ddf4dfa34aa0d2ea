package proxy

import (
	"strings"
	"time"
)

// After a network outage, a client's kernel retransmits the request of a closed socket, and sends the FIN only when
// the proxy has acknowledged that. No probe passes a proxy, so the gateway instead waits for that close before the
// write undoes a change. Both shipped configurations set ClientLinkHeader to a value such as "3.200s 80000us".
const (
	ClientLinkHeader = "X-Photostore-Client-Link"
	// AcknowledgementTime covers the 40 ms for which Linux delays an acknowledgement, and the proxy's reaction.
	AcknowledgementTime = 60 * time.Millisecond

	maxIdleTime  = 30 * 24 * time.Hour
	maxRoundTrip = time.Second
)

// ClientLink describes the connection between a proxy and its client.
type ClientLink struct {
	// IdleTime is an upper bound on the time for which the connection was silent before the request.
	IdleTime  time.Duration
	RoundTrip time.Duration
}

// ParseClientLink takes the value of ClientLinkHeader. That is only a hint, so an invalid one gives the zero value.
func ParseClientLink(value string) ClientLink {
	idleText, roundTripText, hasBoth := strings.Cut(value, " ")
	if !hasBoth {
		return ClientLink{}
	}
	idleTime, idleErr := time.ParseDuration(idleText)
	roundTrip, roundTripErr := time.ParseDuration(roundTripText)
	if idleErr != nil || roundTripErr != nil || idleTime < 0 || roundTrip < 0 {
		return ClientLink{}
	}
	return ClientLink{IdleTime: min(idleTime, maxIdleTime), RoundTrip: min(roundTrip, maxRoundTrip)}
}

// GetTransitTime returns how much longer than AcknowledgementTime the FIN can take. Besides the round trip itself,
// Linux may delay its acknowledgement by another one.
func (l ClientLink) GetTransitTime() time.Duration { return 2 * l.RoundTrip }
