package gateway

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/admission"
)

func TestForgedRequestAfterAVerifiedOneDoesNotEnterItsQueue(t *testing.T) {
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Context().Value(socketKey{}).(*clientSocket).admission.ComputeName())
		admission.RecordName(request.Context(), "VICTIM")
	})
	client := gateway.sendText(t, "")
	for range 2 {
		_, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: gateway\r\nAuthorization: Credential=VICTIM/\r\n\r\n")
		require.NoError(t, err)
		_, queueName := readResponse(t, client)
		assert.Equal(t, "key", queueName, "only the handler's check of the signature names a queue")
	}
}

func TestQueuedRequestIsNotServedAfterItsClientHasLeft(t *testing.T) {
	servedPaths, release := make(chan string, 3), make(chan struct{})
	gateway := startServer(t, Config{MaxRequests: 1}, func(_ http.ResponseWriter, request *http.Request) {
		servedPaths <- request.URL.Path
		<-release
	})
	gateway.sendText(t, formatRequest("GET", "/first", 0))
	require.Equal(t, "/first", <-servedPaths)
	abandoning := gateway.sendText(t, formatRequest("GET", "/abandoned", 0))
	require.NoError(t, abandoning.(*net.TCPConn).CloseWrite())
	time.Sleep(minAbandonedWait + minAbandonedWait/4)
	close(release)
	status, _ := readResponse(t, abandoning)
	assert.Equal(t, http.StatusServiceUnavailable, status)
	assert.Empty(t, servedPaths)
}
