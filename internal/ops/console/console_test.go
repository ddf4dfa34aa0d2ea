package console

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/fsck"
)

// fakeCluster has a leader, no bucket and no object.
type fakeCluster struct{ err error }

func (c *fakeCluster) ReadStatus(context.Context) (*statusapi.Status, error) {
	return &statusapi.Status{Leader: "meta-1"}, c.err
}

func (c *fakeCluster) ListBuckets(context.Context) ([]indexquery.BucketUsage, error) {
	return nil, c.err
}

func (c *fakeCluster) LocateObject(_ context.Context, bucket, _ string) (*fsck.Location, error) {
	return nil, model.Errorf(model.CodeNotFound, "no bucket is named %q", bucket)
}

func sendRequest(handler http.Handler, method, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(method, path, nil))
	return response
}

func TestOnlyReadsWithTheTokenAreServed(t *testing.T) {
	handler := NewHandler("token", &fakeCluster{})
	for path, expected := range map[string]int{
		"/": 403, "/status": 403, "/console.js": 403, "//status": 403,
		"/toke/status": 403, "/tokens/status": 403, "/other/../token/status": 403,
		"/buckets": 403, "/object?bucket=b&key=k": 403, "/token/buckets": 200, "/token/object?bucket=b&key=k": 404,
		"/token": 302, "/token/": 200, "/token/status": 200, "/token/console.js": 200,
		"/token/missing": 404, "/token/../console.go": 400,
	} {
		response := sendRequest(handler, http.MethodGet, path)
		require.Equal(t, expected, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(handler, http.MethodPost, "/token/status").Code)
}

func TestRequestsShareAFetchAndNeverGetAnExpiredStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		handler := NewHandler("token", cluster)
		require.Contains(t, sendRequest(handler, http.MethodGet, "/token/status").Body.String(), "meta-1")
		cluster.err = errors.New("no leader")
		require.Contains(t, sendRequest(handler, http.MethodGet, "/token/status").Body.String(), "meta-1")

		time.Sleep(reportLifetime)
		response := sendRequest(handler, http.MethodGet, "/token/status")
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Equal(t, "no leader\n", response.Body.String())
	})
}
