package migration

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/stretchr/testify/require"
)

func TestStalledResponseTimesOut(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	defer func(original time.Duration) { readTimeout = original }(readTimeout)
	readTimeout = 200 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/photos/body" {
			writer.(http.Flusher).Flush()
		}
		<-request.Context().Done()
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	remote, err := OpenRemote(ctx, RcloneConfig{
		"old": {"type": "s3", "endpoint": server.URL, "access_key_id": "a", "secret_access_key": "b"},
	}, "old:photos")
	require.NoError(t, err)
	for _, key := range []string{"header", "body"} {
		_, err := remote.readContent(ctx, &entry{key: key})
		require.ErrorAs(t, err, new(*awshttp.ResponseTimeoutError), key)
	}
}
