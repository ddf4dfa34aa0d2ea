package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	gatewayproxy "photostore/internal/gateway/proxy"
	"photostore/test/harness"
)

// Invariant I6. A request with an old date stands for one that a proxy has held since then.
func TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 2})
	bucket, layout := cluster.CreateBucket("photos"), cluster.GetLayout()
	accessKey := aws.Credentials{AccessKeyID: layout.AccessKeyID, SecretAccessKey: layout.SecretAccessKey}
	isBehindProxy := true
	sendRequest := func(gateway, method, key, clientAddress string, signedAt time.Time, body io.Reader) int {
		url := "http://" + cluster.GetNode(gateway).Address + "/" + bucket.Name + "/" + key
		request, err := http.NewRequestWithContext(t.Context(), method, url, body)
		require.NoError(t, err)
		if sized, hasSize := body.(*io.LimitedReader); hasSize {
			request.ContentLength = sized.N
		}
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		require.NoError(t,
			v4.NewSigner().SignHTTP(t.Context(), accessKey, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", signedAt))
		request.Header.Set("X-Forwarded-For", clientAddress)
		if isBehindProxy {
			request.Header.Set(gatewayproxy.ClientLinkHeader, "0s 0s")
		}
		return sendForStatus(t, request)
	}
	const client, otherClient = "192.0.2.1", "192.0.2.2"
	now := time.Now()
	for key, test := range map[string]struct {
		putClient       string
		deleteAt, putAt time.Time
		expectedStatus  int
	}{
		"delayed":                  {client, now, now.Add(-3 * time.Second), http.StatusServiceUnavailable},
		"concurrent":               {client, now, now.Add(-time.Second), http.StatusOK},
		"slow-clock":               {client, now.Add(-10 * time.Minute), now.Add(-10 * time.Minute), http.StatusOK},
		"slow-clock-of-other-host": {otherClient, now, now.Add(-10 * time.Minute), http.StatusOK},
		"delayed-with-fast-clock": {
			client, now.Add(10 * time.Minute), now.Add(9 * time.Minute), http.StatusServiceUnavailable,
		},
	} {
		require.Equal(t, http.StatusNoContent,
			sendRequest("gateway-1", http.MethodDelete, key, client, test.deleteAt, nil))
		status := sendRequest("gateway-2", http.MethodPut, key, test.putClient, test.putAt, strings.NewReader("photo"))
		require.Equal(t, test.expectedStatus, status, key)
	}
	require.Equal(t, http.StatusNotFound, sendRequest("gateway-1", http.MethodHead, "delayed", client, now, nil))

	// A client's own X-Forwarded-For does not make it two clients.
	isBehindProxy = false
	for key, addresses := range map[string][2]string{
		"forged-put": {"", client}, "forged-delete": {client, ""}, "forged-both": {client, otherClient},
	} {
		require.Equal(t, http.StatusNoContent, sendRequest("gateway-1", http.MethodDelete, key, addresses[0], now, nil))
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(
			"gateway-2", http.MethodPut, key, addresses[1], now.Add(-3*time.Second), strings.NewReader("photo")), key)
	}
	isBehindProxy = true

	// A client that numbers no attempts signs its retry one second later, and another client deletes the key.
	sendPut := func(signedAt time.Time) int {
		return sendRequest("gateway-2", http.MethodPut, "retried", client, signedAt, strings.NewReader("photo"))
	}
	require.Equal(t, http.StatusOK, sendPut(now.Add(-2*time.Second)))
	require.Equal(t, http.StatusNoContent,
		sendRequest("gateway-1", http.MethodDelete, "retried", otherClient, now, nil))
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	require.Equal(t, http.StatusServiceUnavailable, sendPut(now.Add(-3*time.Second)))
	time.Sleep(time.Second)
	require.Equal(t, http.StatusServiceUnavailable, sendPut(now.Add(-2*time.Second)), "the retry had the same date")
	require.Equal(t, http.StatusOK, sendPut(now.Add(-time.Second)))

	// A proxy may hold the body too, so its late arrival does not show that the client still waits.
	signedAt := time.Now().Add(-time.Minute)
	require.Equal(t, http.StatusNoContent,
		sendRequest("gateway-1", http.MethodDelete, "slow", client, signedAt.Add(2*time.Second), nil))
	body, sender := io.Pipe()
	go func() {
		time.Sleep(3 * time.Second)
		_, _ = io.WriteString(sender, "photo") // The response shows a failure.
		sender.Close()
	}()
	require.Equal(t, http.StatusServiceUnavailable,
		sendRequest("gateway-2", http.MethodPut, "slow", client, signedAt, io.LimitReader(body, int64(len("photo")))))

	// A large PUT succeeds although its client deletes the key during the body, and it precedes that delete.
	const halfSize = 12 << 20
	metadata, statuses := cluster.ConnectMetadata(), make(chan int, 1)
	largeBody, largeSender := io.Pipe()
	defer largeSender.Close()
	signedAt = time.Now()
	go func() {
		defer close(statuses)
		sized := io.LimitReader(largeBody, 2*halfSize)
		statuses <- sendRequest("gateway-2", http.MethodPut, "large", client, signedAt, sized)
	}()
	_, err := largeSender.Write(make([]byte, halfSize))
	require.NoError(t, err)
	harness.WaitUntil(t, func() error {
		result, _, err := metadata.Query(t.Context(), indexquery.Query{GenerationLog: true})
		if err == nil && result.OldestPutAt == 0 {
			return errors.New("the PUT has no internal upload")
		}
		return err
	})
	time.Sleep(3 * time.Second)
	require.Equal(t, http.StatusNoContent,
		sendRequest("gateway-1", http.MethodDelete, "large", client, time.Now(), nil))
	_, err = largeSender.Write(make([]byte, halfSize))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, <-statuses)
	require.Equal(t, http.StatusNotFound, sendRequest("gateway-1", http.MethodHead, "large", client, time.Now(), nil))
}

// holdingTransport fails the first request, and keeps it as a proxy can.
type holdingTransport struct{ held *http.Request }

func (h *holdingTransport) Do(request *http.Request) (*http.Response, error) {
	if h.held != nil {
		return http.DefaultClient.Do(request)
	}
	body, err := io.ReadAll(request.Body)
	h.held = request.Clone(context.Background())
	h.held.Body = io.NopCloser(bytes.NewReader(body))
	return nil, errors.Join(err, errors.New("connection reset"))
}

func sendForStatus(t *testing.T, request *http.Request) int {
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// The retry follows at once, so its date shows nothing, and the leader that saw it is gone.
func TestHeldAttemptOfARetriedCallRevivesNoObject(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3, GatewayCount: 1})
	bucket, transport := cluster.CreateBucket("photos"), &holdingTransport{}
	retrying := cluster.NewS3Client("gateway-1", func(options *s3.Options) {
		options.HTTPClient, options.RetryMaxAttempts = transport, 2
		options.Retryer = retry.AddWithMaxBackoffDelay(retry.NewStandard(), time.Millisecond)
	})
	put := buildPut([]byte("photo"))
	require.NoError(t, put(t.Context(), retrying, &bucket.Name))
	require.NoError(t, deletePhoto(t.Context(), bucket.Client, &bucket.Name))
	cluster.Kill(cluster.GetStatus().Leader)
	bucket.PutRandomObject("after-election", 100)
	require.Equal(t, http.StatusServiceUnavailable, sendForStatus(t, transport.held))
	require.Equal(t, http.StatusNotFound, sendForStatus(t, presignRequest(t, bucket, http.MethodGet, *photoKey)))

	// New calls with the same bytes are no retries.
	for range 3 {
		require.NoError(t, put(t.Context(), bucket.Client, &bucket.Name))
		require.NoError(t, deletePhoto(t.Context(), bucket.Client, &bucket.Name))
	}
}

// A URL may be used late and more than once, so a proxy's delay of it cannot be detected. See docs/gateways.md.
func TestPresignedPutSucceedsAfterLaterChangesOfItsSigner(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	presigned := presignRequest(t, bucket, http.MethodPut, *photoKey)
	time.Sleep(2 * time.Second)
	for range 2 {
		require.NoError(t, deletePhoto(t.Context(), bucket.Client, &bucket.Name))
		require.Equal(t, http.StatusOK, sendForStatus(t, presigned))
	}
}

func TestHeldAttemptOfACallThatFailedAtTheGatewayHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	transport := &holdingTransport{}
	retrying := cluster.NewS3Client("gateway-1", func(options *s3.Options) {
		options.HTTPClient, options.RetryMaxAttempts = transport, 5
		options.Retryer = retry.AddWithMaxBackoffDelay(retry.NewStandard(), time.Millisecond)
	})
	require.ErrorContains(t, buildPut([]byte("photo"))(t.Context(), retrying, new("photos")), "NoSuchBucket")
	bucket := cluster.CreateBucket("photos")
	require.Equal(t, http.StatusServiceUnavailable, sendForStatus(t, transport.held))
	require.Equal(t, http.StatusNotFound, sendForStatus(t, presignRequest(t, bucket, http.MethodGet, *photoKey)))
}
