package proxy

import (
	"net/http"
	"strings"
	"time"
)

// After a network outage, a client's kernel retransmits the request of a closed socket, and sends the FIN only when
// the proxy has acknowledged that. No probe passes a proxy, and the FIN can be lost again. So such a write is refused
// if it would undo a change, and the client's retry passes on a new connection.
// Both shipped configurations set ClientLinkHeader to a value such as "3.200s 80000us",
// to which nginx adds the HoldTime.
const (
	ClientLinkHeader = "X-Photostore-Client-Link"
	// refusalLocation answers 503 and closes the connection of nginx's client.
	refusalLocation = "@refuse_retransmission"

	maxIdleTime  = 30 * 24 * time.Hour
	maxRoundTrip = time.Second
)

// ClientLink describes the connection between a proxy and its client.
type ClientLink struct {
	// IdleTime is an upper bound on the time for which the connection was silent before the request.
	IdleTime  time.Duration
	RoundTrip time.Duration
	// HoldTime is the part of IdleTime since the proxy received the request's first byte.
	HoldTime time.Duration
}

// ParseClientLink takes the value of ClientLinkHeader. That is only a hint, so an invalid one gives the zero value.
func ParseClientLink(value string) ClientLink {
	var durations [3]time.Duration
	fields := strings.SplitN(value, " ", len(durations))
	if len(fields) < 2 {
		return ClientLink{}
	}
	for index, field := range fields {
		duration, err := time.ParseDuration(field)
		if err != nil || duration < 0 {
			return ClientLink{}
		}
		durations[index] = min(duration, maxIdleTime)
	}
	return ClientLink{
		IdleTime: durations[0], RoundTrip: min(durations[1], maxRoundTrip), HoldTime: min(durations[2], durations[0]),
	}
}

// GetTransitTime returns the delay of a request that the distance explains: a round trip for the TLS handshake or
// the request's own way, and one for "100 Continue".
func (l ClientLink) GetTransitTime() time.Duration { return 2 * l.RoundTrip }

// CloseClientLink takes the header of the response to a refused write. nginx passes no "Connection: close" on.
func CloseClientLink(header http.Header, isNginx bool) {
	if isNginx {
		header.Set("X-Accel-Redirect", refusalLocation)
	} else {
		header.Set("Connection", "close")
	}
}
