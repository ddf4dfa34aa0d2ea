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

	"photostore/internal/cluster/model"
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

func TestSettingsThatOldGatewaysIgnoreNeedFormat2(t *testing.T) {
	const policy = `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:ListBucket","Resource":"arn:aws:s3:::photos",
		"Condition":{"StringLike":{"s3:prefix":"a*"}}}}`
	const ownership = "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>"
	for body, serve := range map[string]step{
		policy: (*Handler).putPolicy, ownership: (*Handler).putOwnership,
		"<PublicAccessBlockConfiguration/>": (*Handler).putPublicAccessBlock,
	} {
		r := &request{Request: httptest.NewRequest(http.MethodPut, "/", strings.NewReader(body)), format: model.Format1}
		r.bucketName, r.bucket = "photos", &model.Bucket{}
		require.ErrorContains(t, serve(NewHandler(Config{}), r), "upgraded")
	}
}
