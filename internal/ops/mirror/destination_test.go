package mirror

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// mockBucket is an S3 bucket. Its first PutBucketVersioning fails with failureStatus.
type mockBucket struct {
	failureStatus                               int
	exists, hasFailed, hasVersioning, hasObject atomic.Bool
}

func (b *mockBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	isPut, isVersioning := request.Method == http.MethodPut, request.URL.Query().Has("versioning")
	switch {
	case isPut && !isVersioning:
		b.exists.Store(true)
	case !b.exists.Load():
		writer.WriteHeader(http.StatusNotFound)
	case isPut && !b.hasFailed.Swap(true):
		writer.WriteHeader(b.failureStatus)
	case isPut:
		b.hasVersioning.Store(true)
	case isVersioning:
		fmt.Fprint(writer, "<VersioningConfiguration/>")
	case b.hasObject.Load():
		fmt.Fprint(writer, "<ListBucketResult><Contents><Key>photo</Key></Contents></ListBucketResult>")
	default:
		fmt.Fprint(writer, "<ListBucketResult/>")
	}
}

func TestRetryEnablesVersioningOfACreatedBucket(t *testing.T) {
	t.Parallel()
	for _, failureStatus := range []int{http.StatusServiceUnavailable, http.StatusForbidden} {
		bucket := &mockBucket{failureStatus: failureStatus}
		server := httptest.NewServer(bucket)
		t.Cleanup(server.Close)
		config := DestinationConfig{Endpoint: server.URL, Region: defaultRegion, AccessKeyID: "a", SecretAccessKey: "b"}
		source := &model.Bucket{Name: "photos", Versioning: model.VersioningEnabled}
		_, err := newDestination(config, 1).prepareBucket(t.Context(), "copy", source)
		require.ErrorContains(t, err, "PutBucketVersioning")

		// The retry may come from another process.
		isEmpty, err := newDestination(config, 1).prepareBucket(t.Context(), "copy", source)
		require.NoError(t, err)
		require.True(t, isEmpty)
		require.True(t, bucket.hasVersioning.Load(), "versioning is off after status %d", failureStatus)
	}
}

func TestRecreatedBucketGetsVersioningAfterItsFirstCopies(t *testing.T) {
	t.Parallel()
	bucket := &mockBucket{failureStatus: http.StatusServiceUnavailable}
	server := httptest.NewServer(bucket)
	t.Cleanup(server.Close)
	config := DestinationConfig{Endpoint: server.URL, Region: defaultRegion, AccessKeyID: "a", SecretAccessKey: "b"}
	source := &model.Bucket{Name: "photos", Versioning: model.VersioningEnabled}
	require.Error(t, newDestination(config, 1).recreateBucket(t.Context(), "copy", source))
	bucket.hasObject.Store(true)
	require.NoError(t, newDestination(config, 1).recreateBucket(t.Context(), "copy", source))
	require.True(t, bucket.hasVersioning.Load())
}

func TestEveryRequestIsSignedByTheClockOfTheHost(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		dates := make(chan string, 4)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			dates <- request.Header.Get("X-Amz-Date")
			writer.Header().Set("Date", time.Now().Add(skew).UTC().Format(http.TimeFormat))
			if request.Method == http.MethodDelete {
				writer.WriteHeader(http.StatusNoContent)
				return
			}
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, "<Error><Code>NoSuchKey</Code></Error>")
		}))
		t.Cleanup(server.Close)
		config := DestinationConfig{Endpoint: server.URL, Region: defaultRegion, AccessKeyID: "a", SecretAccessKey: "b"}
		store, startedAt := newDestination(config, 1), time.Now().Truncate(time.Second)
		// Each call sends one request through the SDK's client, and one through sendRequest.
		for range 2 {
			require.NoError(t, store.deleteObject(t.Context(), location{"photos", "photo"}))
		}
		for range cap(dates) {
			signedAt, err := time.Parse("20060102T150405Z", <-dates)
			require.NoError(t, err)
			require.WithinRange(t, signedAt, startedAt, time.Now())
		}
	}
}
