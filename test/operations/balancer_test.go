package operations

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"photostore/internal/ops/devcluster"
)

const (
	// drainDelay is the gateways' --drain-delay.
	drainDelay = time.Second
	// idleDrainDelay is how much longer a gateway serves its open connections.
	idleDrainDelay = 500 * time.Millisecond
)

// balancingTransport sends each request to a gateway whose /readyz has just succeeded. It never
// repeats a request that it has sent in time.
type balancingTransport struct {
	transport    *http.Transport
	gateways     []devcluster.Node
	requestCount atomic.Int64
}

// RoundTrip reports every error but one. If this process is so slow that it connects or first writes
// the request after the gateway's delays, and is refused, it checks /readyz again.
func (b *balancingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		var err error
		body, err = io.ReadAll(request.Body)
		if err = errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
	}
	for {
		address, checkedAt, err := b.findReadyGateway()
		if err != nil {
			return nil, err
		}
		var isSentInTime atomic.Bool
		attempt := request.Clone(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
			WroteHeaders: func() {
				isSentInTime.CompareAndSwap(false, time.Since(checkedAt) <= drainDelay+idleDrainDelay)
			},
		}))
		attempt.URL.Scheme, attempt.URL.Host = "http", address
		if request.Body != nil {
			attempt.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err := b.transport.RoundTrip(attempt)
		if err == nil {
			return response, nil
		}
		hasCheckExpired := time.Since(checkedAt) > drainDelay
		if isSentInTime.Load() || !hasCheckExpired || !errors.Is(err, syscall.ECONNREFUSED) {
			return nil, fmt.Errorf("%v after the readiness check, sent in time: %t: %w",
				time.Since(checkedAt), isSentInTime.Load(), err)
		}
	}
}

// findReadyGateway returns an S3 address, and the time at which its readiness check began.
// It makes two passes: between two checks, one gateway may become ready and the next begin to drain.
func (b *balancingTransport) findReadyGateway() (address string, checkedAt time.Time, err error) {
	first := int(b.requestCount.Add(1))
	for offset := range 2 * len(b.gateways) {
		gateway, checkedAt := b.gateways[(first+offset)%len(b.gateways)], time.Now()
		response, err := (&http.Client{Transport: b.transport}).Head("http://" + gateway.MonitorAddress + "/readyz")
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return gateway.Address, checkedAt, nil
		}
	}
	return "", time.Time{}, errors.New("no gateway is ready")
}
