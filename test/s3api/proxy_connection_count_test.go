package s3api

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

type countingListener struct {
	net.Listener
	acceptedCount atomic.Int64
}

// relayTo connects each accepted connection to address, until the listener closes.
func (l *countingListener) relayTo(address string) {
	for {
		proxy, err := l.Accept()
		if err != nil {
			return
		}
		l.acceptedCount.Add(1)
		go func() {
			defer proxy.Close()
			if gateway, err := net.Dial("tcp", address); err == nil {
				defer gateway.Close()
				go func() { _, _ = io.Copy(gateway, proxy) }()
				_, _ = io.Copy(proxy, gateway)
			}
		}()
	}
}

// With TLS to the gateways, each connection costs a handshake.
func TestKnownBugNginxOpensTwoConnectionsForEachWrite(t *testing.T) {
	setup, listener := startNginxForListener(t)
	c := startEnvironment(t, 0).newClient(t, "http")
	relay := &countingListener{Listener: listener}
	go relay.relayTo(strings.TrimPrefix(c.endpoint, "http://"))
	const writeCount = 3
	for range writeCount {
		response := setup.sendInOneWrite(c.formatRequestHeader("PUT", "Content-Length: 2") + "ab")
		require.Equal(t, http.StatusOK, response.status, response.body)
	}
	var violation error
	if connectionCount := relay.acceptedCount.Load(); connectionCount >= 2*writeCount {
		violation = fmt.Errorf("nginx has opened %d connections for %d writes", connectionCount, writeCount)
	}
	knownbug.ExpectFailure(t, violation)
}
