package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteOfAPausedProxyWaitsForALateClose(t *testing.T) {
	bodyEndTimes := make(chan time.Time, 1)
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		serveTransfer(writer, request)
		bodyEndTimes <- time.Now()
	})
	for _, suffix := range []string{"\r\n", "Content-Length: 2\r\n\r\nab"} {
		sentAt := time.Now()
		status, _ := readResponse(t,
			gateway.sendText(t, "PUT / HTTP/1.1\r\nHost: gateway\r\n"+proxyPausedHeader+": 1\r\n"+suffix))
		require.Equal(t, http.StatusOK, status)
		require.GreaterOrEqual(t, (<-bodyEndTimes).Sub(sentAt), closeWaitTime)
	}
}
