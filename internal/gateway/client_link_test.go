package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/proxy"
)

func TestOnlyALateRequestCanBeARetransmissionToAProxy(t *testing.T) {
	const arrivedAt, none = 2 * time.Hour, time.Duration(-1)
	idle := proxy.ClientLink{IdleTime: time.Hour, RoundTrip: time.Millisecond}
	distantIdle := proxy.ClientLink{IdleTime: time.Hour, RoundTrip: 500 * time.Millisecond}
	distantNew := proxy.ClientLink{IdleTime: 1100 * time.Millisecond, RoundTrip: 500 * time.Millisecond}
	held := proxy.ClientLink{IdleTime: time.Hour, RoundTrip: time.Millisecond, HoldTime: 5 * time.Second}
	for name, test := range map[string]struct {
		link                proxy.ClientLink
		headerLag, bodyTime time.Duration
		hasStalled          bool
		// expectedAge is the time from the start of the silence to the header's arrival.
		expectedAge time.Duration
	}{
		"no proxy":                    {headerLag: time.Minute, expectedAge: none},
		"on time":                     {link: idle, headerLag: time.Second, expectedAge: none},
		"late":                        {link: idle, headerLag: 2 * time.Second, expectedAge: time.Hour},
		"fast clock or no date":       {link: idle, headerLag: -1, expectedAge: time.Hour},
		"distant":                     {link: distantIdle, headerLag: 2 * time.Second, expectedAge: none},
		"late on a new connection":    {link: distantNew, headerLag: time.Minute, expectedAge: none},
		"held by the proxy":           {link: held, headerLag: 6 * time.Second, expectedAge: held.HoldTime},
		"late and held":               {link: held, headerLag: 7 * time.Second, expectedAge: time.Hour},
		"fast clock and held":         {link: held, headerLag: 2 * time.Second, expectedAge: time.Hour},
		"slow body":                   {link: idle, bodyTime: time.Minute, expectedAge: none},
		"stalled body, end on time":   {link: idle, bodyTime: time.Second, hasStalled: true, expectedAge: none},
		"stalled body":                {link: idle, bodyTime: time.Minute, hasStalled: true},
		"stalled body without a date": {link: distantNew, headerLag: -1, bodyTime: time.Second, hasStalled: true},
	} {
		client := &requester{
			clientLink: test.link, headerLag: test.headerLag, earliestArrival: arrivedAt, arrivedAt: arrivedAt,
		}
		client.hasStalled.Store(test.hasStalled)
		age := none
		if start, isFound := client.findClientSilence(arrivedAt + test.bodyTime); isFound {
			age = arrivedAt - start
		}
		assert.Equal(t, test.expectedAge, age, name)
	}
}

func TestProbeOfAProxyDoesNotEndTheSilenceOfItsClient(t *testing.T) {
	const arrivedAt = 2 * time.Hour
	client := &requester{
		server: startServer(t, Config{}, nil).server, writer: httptest.NewRecorder(),
		clientLink: proxy.ClientLink{IdleTime: time.Minute}, headerLag: -1,
		silentSince: time.Hour, earliestArrival: arrivedAt, arrivedAt: arrivedAt,
	}
	silence := client.describeSilence(arrivedAt)
	require.Equal(t, 59*time.Minute, silence.Next.Start.Sub(silence.Start))
	_, err := silence.Next.Probe(t.Context())
	require.ErrorIs(t, err, errPossibleRetransmission)
	require.Equal(t, http.Header{"Connection": {"close"}}, client.writer.Header())
}
