package s3

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// disconnectedClient is a ResponseWriter whose writes fail.
type disconnectedClient struct{ http.ResponseWriter }

func (disconnectedClient) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestAbortedDownloadIsLoggedUnlessClientLeft(t *testing.T) {
	var log strings.Builder
	handler := NewHandler(Config{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	abortDownload := func(writer http.ResponseWriter) {
		source := io.MultiReader(strings.NewReader("first blob"), iotest.ErrReader(errors.New("unclassified")))
		r := &request{Request: httptest.NewRequest(http.MethodGet, "/", nil), response: response{writer: writer}}
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { handler.sendObjectBytes(r, source.(io.WriterTo)) })
	}
	abortDownload(disconnectedClient{})
	require.Empty(t, log.String())
	abortDownload(httptest.NewRecorder())
	require.Contains(t, log.String(), "unclassified")
}
