package gateway

import (
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// forwardedAtHeader has the Unix time in seconds at which a proxy began to forward the request, a space, and
	// the proxy's name. A proxy sets it if it may hide that its client has left (invariant I6).
	forwardedAtHeader = "X-Photostore-Forwarded-At"
	maxProxyCount     = 1024
	maxProxyNameSize  = 255
)

// proxyID includes the peer's address, so that no other host can change a proxy's offset.
type proxyID struct{ host, name string }

// proxyClocks converts the times in forwardedAtHeader. Its zero value is ready, and it is safe for concurrent use.
type proxyClocks struct {
	mutex sync.Mutex
	// offsets has the gateway's wall clock minus each proxy's. An absent entry means that the clocks agree.
	offsets map[proxyID]time.Duration
}

// measureTransit returns how long before arrivedAt a proxy began to forward request, if that has a valid
// forwardedAtHeader. maxTransit, unless zero, is the time since the previous request on the connection.
//
// An offset changes only as far as a request proves it wrong, by a transit below zero or above maxTransit.
// A delay in the network therefore never passes for a slow clock.
func (c *proxyClocks) measureTransit(
	request *http.Request, arrivedAt time.Time, maxTransit time.Duration,
) (transit time.Duration, isForwarded bool) {
	seconds, name, _ := strings.Cut(request.Header.Get(forwardedAtHeader), " ")
	if seconds == "" || len(name) > maxProxyNameSize {
		return 0, false
	}
	sinceEpoch, err := time.ParseDuration(seconds + "s")
	if err != nil || sinceEpoch < 0 {
		return 0, false
	}
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	id, lag := proxyID{host, strings.Clone(name)}, time.Duration(arrivedAt.UnixNano())-sinceEpoch

	c.mutex.Lock()
	defer c.mutex.Unlock()
	offset, isKnown := c.offsets[id]
	if transit = max(0, lag-offset); maxTransit != 0 {
		transit = min(transit, maxTransit)
	}
	if c.offsets == nil || !isKnown && len(c.offsets) >= maxProxyCount {
		c.offsets = map[proxyID]time.Duration{}
	}
	c.offsets[id] = lag - transit
	return transit, true
}
