package gateway

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/admission"
)

func TestForgedRequestAfterAVerifiedOneDoesNotEnterItsQueue(t *testing.T) {
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Context().Value(socketKey{}).(*clientSocket).admission.ComputeName())
		admission.RecordAccessKey(request.Context(), "VICTIM")
	})
	client := gateway.sendText(t, "")
	for range 2 {
		_, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: gateway\r\nAuthorization: Credential=VICTIM/\r\n\r\n")
		require.NoError(t, err)
		_, queueName := readResponse(t, client)
		assert.Equal(t, "key", queueName, "only the handler's check of the signature names a queue")
	}
}
