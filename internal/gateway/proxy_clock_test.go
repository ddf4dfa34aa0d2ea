package gateway

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func formatForwardedAt(instant time.Time) string {
	return fmt.Sprintf("%d.%03d proxy", instant.Unix(), instant.UnixMilli()%1000)
}

func TestDelayIncludesTheTransitFromAProxy(t *testing.T) {
	for name, cutOffset := range map[string]int{"before the header": 0, "within the body": 1000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway, delayStarts := startTimingServer(t, Config{})
			proxy, forwardedAt := dialEthernet(t, gateway.address), time.Now()
			upload := strings.Replace(formatUpload(400_000), "\r\n",
				"\r\n"+forwardedAtHeader+": "+formatForwardedAt(forwardedAt)+"\r\n", 1)
			_, err := io.WriteString(proxy, upload[:cutOffset])
			require.NoError(t, err)
			time.Sleep(2 * storeDelay)
			_, err = io.WriteString(proxy, upload[cutOffset:])
			require.NoError(t, err)
			require.Less(t, (<-delayStarts).Sub(forwardedAt), storeDelay/4)
		})
	}
}

func TestNginxConfigurationSetsForwardedAt(t *testing.T) {
	configuration, err := os.ReadFile("../../deploy/nginx/photostore.conf")
	require.NoError(t, err)
	server, locations, _ := strings.Cut(string(configuration), "location ")
	require.Contains(t, server, "proxy_set_header "+forwardedAtHeader+` "$msec $hostname";`)
	require.NotContains(t, locations, "proxy_set_header", "a location that sets a header inherits none")
}

func TestProxyOffsetChangesOnlyAsFarAsARequestProves(t *testing.T) {
	var clocks proxyClocks
	arrivedAt := time.Unix(1_800_000_000, 0)
	for _, step := range []struct {
		name, peer                       string
		lag, maxTransit, expectedTransit time.Duration
	}{
		{"the first request is late", "a:1", 4 * time.Second, 0, 4 * time.Second},
		{"another host is fast", "b:1", -time.Hour, 0, 0},
		{"the next request is late too", "a:2", 4 * time.Second, 5 * time.Second, 4 * time.Second},
		{"the fast host's request is late", "b:2", -time.Hour + 3*time.Second, 0, 3 * time.Second},
		{"the clock steps back", "a:2", time.Hour + time.Millisecond, time.Millisecond, time.Millisecond},
		{"a new connection is on time", "a:3", time.Hour, 0, 0},
		{"the slow host's request is late", "a:3", time.Hour + 2*time.Second, 3 * time.Second, 2 * time.Second},
	} {
		request := &http.Request{
			RemoteAddr: step.peer,
			Header:     http.Header{forwardedAtHeader: {formatForwardedAt(arrivedAt.Add(-step.lag))}},
		}
		transit, isForwarded := clocks.measureTransit(request, arrivedAt, step.maxTransit)
		require.True(t, isForwarded, step.name)
		require.Equal(t, step.expectedTransit, transit, step.name)
	}
}
