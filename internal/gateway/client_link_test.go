package gateway

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/gateway/proxy"
)

// sendAfterSilence returns when a handler has a DELETE whose client was silent for an hour. useRequester runs there.
func sendAfterSilence(t *testing.T, useRequester func(client net.Conn, _ *requester)) {
	clients, finished := make(chan net.Conn, 1), make(chan struct{})
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		defer close(finished)
		useRequester(<-clients, getRequester(request))
	})
	clients <- gateway.sendText(t, "DELETE / HTTP/1.1\r\nHost: gateway\r\n"+proxy.ClientLinkHeader+": 1h 20ms\r\n\r\n")
	<-finished
}

func TestProxiedWriteAfterASilenceWaitsForTheClose(t *testing.T) {
	for name, isClosed := range map[string]bool{"open": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			sendAfterSilence(t, func(client net.Conn, r *requester) {
				silence := r.GetTiming().Silence
				if !assert.NotNil(t, silence) {
					return
				}
				assert.GreaterOrEqual(t, time.Since(silence.Start), time.Hour)
				if isClosed {
					assert.NoError(t, client.Close())
					assert.Eventually(t, func() bool { return r.CheckConnected() != nil }, waitTimeout, pollInterval)
				}
				startedAt := time.Now()
				_, err := silence.Probe(t.Context())
				assert.GreaterOrEqual(t, time.Since(startedAt), proxy.AcknowledgementTime+40*time.Millisecond)
				assert.Equal(t, isClosed, err != nil, err)
				assert.True(t, isClosed || r.GetTiming().Silence == nil)
			})
		})
	}
}

func TestWaitForTheCloseMovesNoDeadlineThatHasPassed(t *testing.T) {
	sendAfterSilence(t, func(_ net.Conn, r *requester) {
		now := r.server.clock.getUptime()
		for sendingAt, expected := range map[uptime]time.Duration{
			now + time.Hour: 40 * time.Millisecond, now - 2*metaclient.MaxUndetectedDelay: 0,
		} {
			transitTime, err := r.awaitClose(t.Context(), sendingAt)
			assert.NoError(t, err)
			assert.Equal(t, expected, transitTime)
		}
	})
}

func TestOnlyADateThatIsOnTimeShortensTheSilence(t *testing.T) {
	signedAt := time.Date(2027, 1, 8, 14, 5, 0, 0, time.UTC)
	header := http.Header{proxy.ClientLinkHeader: {"1h 1ms"}, "X-Amz-Date": {"20270108T140500Z"}}
	for lag, expected := range map[time.Duration]time.Duration{
		time.Second: time.Second, 2 * time.Second: time.Hour, -time.Second: time.Hour,
	} {
		require.Equal(t, expected, readClientLink(header, signedAt.Add(lag)).IdleTime)
	}
}
