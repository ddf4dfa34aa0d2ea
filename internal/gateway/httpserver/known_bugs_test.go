package httpserver

import (
	"fmt"
	"net/http"
	"testing"

	"photostore/test/knownbug"
)

// The gateway calls SkipBody when it refuses an upload for its link. The body exceeds the socket buffers.
func TestKnownBugRefusedUploadWithoutExpectIsReset(t *testing.T) {
	t.Parallel()
	client := connectClient(t, newServer(func(writer http.ResponseWriter, _ *http.Request) {
		SkipBody(writer)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	const bodySize = 64 << 20
	_, err := fmt.Fprintf(client.socket, "PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s",
		bodySize, make([]byte, bodySize))
	knownbug.ExpectFailure(t, err)
}
