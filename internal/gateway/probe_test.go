package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getRequester(request *http.Request) *requester {
	return request.Context().Value(socketKey{}).(*clientSocket).requester
}

func TestProbeOfAnOpenSocketLeavesItsResponsesIntact(t *testing.T) {
	for name, isEncrypted := range map[string]bool{"HTTP": false, "HTTPS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, roots := Config{}, x509.NewCertPool()
			if isEncrypted {
				config = addCertificate(t, config, roots)
			}
			gateway := startServer(t, config, func(writer http.ResponseWriter, request *http.Request) {
				client := getRequester(request)
				if _, err := client.probeClient(request.Context()); err == nil && client.GetTiming().Silence == nil {
					writer.WriteHeader(http.StatusAccepted)
				}
			})
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
			defer transport.CloseIdleConnections()
			url := map[bool]string{false: "http://", true: "https://"}[isEncrypted] + gateway.address
			for range 2 {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, url, nil)
				require.NoError(t, err)
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, "HTTP/1.1 202 Accepted", response.Proto+" "+response.Status)
			}
		})
	}
}

func TestProbeFindsAClosedSocketWhoseFINWasLost(t *testing.T) {
	t.Parallel()
	sockets, closed, results := make(chan *clientSocket, 1), make(chan struct{}), make(chan error, 1)
	// A handler that is still blocked when the test ends would delay the server's drain until its timeout.
	releaseHandler := sync.OnceFunc(func() { close(closed) })
	defer releaseHandler()
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		sockets <- getRequester(request).socket
		<-closed
		_, err := getRequester(request).probeClient(t.Context())
		results <- err
	})
	client := dialEthernet(t, gateway.address)
	_, err := io.WriteString(client, formatRequest("DELETE", "/", 0))
	require.NoError(t, err)
	socket := <-sockets
	err = useDescriptor(socket, func(descriptor int) error {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if errors.Is(err, unix.EPERM) {
		t.Skipf("cannot attach a filter to a TCP socket without CAP_NET_ADMIN: %v", err)
	}
	require.NoError(t, err)
	require.NoError(t, client.Close())
	time.Sleep(10 * time.Millisecond) // A FIN that passes gives the same result.
	require.NoError(t, useDescriptor(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}))
	releaseHandler()
	require.ErrorIs(t, <-results, errClientGone)
}
