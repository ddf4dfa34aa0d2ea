package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"photostore/internal/gateway/s3/apierror"
)

func TestRequestThatOutlastsTheDrainIsAnswered(t *testing.T) {
	entered := make(chan struct{})
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		close(entered)
		select {
		case <-request.Context().Done():
			_, status := apierror.Classify(request.Context().Err())
			writer.WriteHeader(status)
		case <-t.Context().Done():
		}
	}, func(s *server) { s.drainTimeout = time.Millisecond })
	client := gateway.sendText(t, formatRequest("PUT", "/", 0))
	<-entered
	go gateway.drain()
	status, _ := readResponse(t, client)
	assert.Equal(t, http.StatusServiceUnavailable, status)
}
