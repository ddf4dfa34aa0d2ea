package operations

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/ops/devcluster"
)

const (
	// drainDelay is the default of a gateway's --drain-delay, which a local cluster sets to zero.
	drainDelay = 5 * time.Second
	// checkInterval is how long the balancer trusts a successful /readyz. Without a drain delay, it
	// may therefore send requests to a closed listener, as a real balancer does.
	checkInterval = time.Second
)

// balancingTransport sends each request once, to a gateway that was ready at its last check.
type balancingTransport struct {
	transport    *http.Transport
	gateways     []devcluster.Node
	requestCount atomic.Int64
	// readyTimes maps a gateway's name to the start of its last successful check.
	readyTimes sync.Map
}

// RoundTrip makes two passes: between two checks, one gateway may become ready and the next begin to drain.
func (b *balancingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	first := int(b.requestCount.Add(1))
	for offset := range 2 * len(b.gateways) {
		if gateway := b.gateways[(first+offset)%len(b.gateways)]; b.isReady(gateway) {
			request = request.Clone(request.Context())
			request.URL.Scheme, request.URL.Host = "http", gateway.Address
			return b.transport.RoundTrip(request)
		}
	}
	return nil, errors.New("no gateway is ready")
}

func (b *balancingTransport) isReady(gateway devcluster.Node) bool {
	now := time.Now()
	if readyAt, ok := b.readyTimes.Load(gateway.Name); ok && now.Sub(readyAt.(time.Time)) < checkInterval {
		return true
	}
	response, err := (&http.Client{Transport: b.transport}).Head("http://" + gateway.MonitorAddress + "/readyz")
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
		return false
	}
	b.readyTimes.Store(gateway.Name, now)
	return true
}
