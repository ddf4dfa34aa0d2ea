package telemetry

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadinessFollowsTheCheck(t *testing.T) {
	server, err := Start("127.0.0.1:0", false, nil)
	require.NoError(t, err)
	defer server.Close()
	handler := server.server.Handler.ServeHTTP

	require.HTTPSuccess(t, handler, http.MethodGet, "/livez", nil)
	require.HTTPStatusCode(t, handler, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
	server.SetReadinessCheck(func() error { return nil })
	require.HTTPSuccess(t, handler, http.MethodGet, "/readyz", nil)
	server.SetReadinessCheck(func() error { return errors.New("no leader") })
	require.HTTPBodyContains(t, handler, http.MethodGet, "/readyz", nil, "no leader")
	require.HTTPBodyContains(t, handler, http.MethodGet, "/metrics", nil, "go_goroutines")
}

func TestProfilesNeedLoopbackOrTheFlag(t *testing.T) {
	for _, test := range []struct {
		address        string
		enableProfiles bool
		expectedStatus int
	}{{"127.0.0.1:0", false, http.StatusOK}, {":0", false, http.StatusNotFound}, {":0", true, http.StatusOK}} {
		server, err := Start(test.address, test.enableProfiles, nil)
		require.NoError(t, err)
		require.HTTPStatusCode(t, server.server.Handler.ServeHTTP,
			http.MethodGet, "/debug/pprof/", nil, test.expectedStatus)
		require.NoError(t, server.Close())
	}
}

func TestConnectionWithAMissingBodyIsClosed(t *testing.T) {
	server, err := Start("127.0.0.1:0", false, nil)
	require.NoError(t, err)
	defer server.Close()
	client, err := net.Dial("tcp", server.Address.String())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetDeadline(time.Now().Add(3*headerTimeout)))
	_, err = io.WriteString(client, "GET /livez HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
	require.NoError(t, err)
	_, err = io.ReadAll(client)
	require.NoError(t, err)
}
