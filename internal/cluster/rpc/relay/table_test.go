package relay

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeTransport answers the pings through the relays in routes, where "" is the direct route.
type fakeTransport struct {
	t      *testing.T
	routes atomic.Pointer[[]string]
}

func (f *fakeTransport) Go(function func(context.Context)) { go function(f.t.Context()) }
func (f *fakeTransport) CountReceivedBytes(string) uint64  { return 0 }
func (f *fakeTransport) CloseDirectConnections(string)     {}

func (f *fakeTransport) StartPing(_ context.Context, relay, _ string, onAnswer func()) {
	if slices.Contains(*f.routes.Load(), relay) {
		time.AfterFunc(map[string]time.Duration{"preferred": 20 * time.Millisecond}[relay], onAnswer)
	}
}

func TestFallbackRelayIsUsedOnlyWhileNoOtherReachesThePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &fakeTransport{t: t}
		table := NewTable(transport)
		table.UseRelays(func(string) []string { return []string{"preferred"} })
		table.UseFallbackRelays(func(string) []string { return []string{"fallback"} })
		transport.routes.Store(&[]string{"preferred", "fallback"})
		table.CheckRoute("peer")
		table.WaitForRoute(t.Context(), "peer")
		require.Equal(t, "preferred", table.GetRelay("peer"))

		for _, routes := range [][]string{{"fallback"}, {"preferred", "fallback"}, {"fallback"}, {"", "fallback"}} {
			transport.routes.Store(&routes)
			time.Sleep(2 * time.Second)
			require.Equal(t, routes[0], table.GetRelay("peer"))
		}
	})
}

func TestSearchesForManySilentPeersRunAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &fakeTransport{t: t}
		transport.routes.Store(&[]string{})
		table := NewTable(transport)
		var searchCount atomic.Int32
		table.UseRelays(func(string) []string { searchCount.Add(1); return nil })
		for index := range 100 {
			table.CheckRoute(strconv.Itoa(index))
		}
		time.Sleep(routeCheckTimeout)
		require.EqualValues(t, maxSearchCount, searchCount.Load())
		time.Sleep(time.Minute)
		require.EqualValues(t, 100, searchCount.Load())
	})
}

func TestNeedlessSearchesPostponeTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &fakeTransport{t: t}
		table := NewTable(transport)
		table.UseRelays(func(string) []string { return []string{"relay"} })
		checkCount := 0
		measureCheck := func(routes ...string) time.Duration {
			transport.routes.Store(&routes)
			checkCount++
			address, startedAt := strconv.Itoa(checkCount), time.Now()
			table.CheckRoute(address)
			table.WaitForRoute(t.Context(), address)
			return time.Since(startedAt)
		}
		for _, factor := range []time.Duration{1, 2, 4, 8, 8} {
			require.Equal(t, factor*directPingLead, measureCheck(""))
		}
		time.Sleep(silenceMemory)
		require.Equal(t, directPingLead, measureCheck(""))
		require.Equal(t, 4*directPingLead, measureCheck("relay"))
		require.Equal(t, 3*directPingLead, measureCheck("relay"))
	})
}
