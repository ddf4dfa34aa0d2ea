package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// Invariant I6. A request with an old date stands for one that a proxy has held since then.
func TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 2})
	bucket, layout := cluster.CreateBucket("photos"), cluster.GetLayout()
	accessKey := aws.Credentials{AccessKeyID: layout.AccessKeyID, SecretAccessKey: layout.SecretAccessKey}
	sendRequest := func(gateway, method, key, clientAddress string, signedAt time.Time, body io.Reader) int {
		url := "http://" + cluster.GetNode(gateway).Address + "/" + bucket.Name + "/" + key
		request, err := http.NewRequestWithContext(t.Context(), method, url, body)
		require.NoError(t, err)
		if body != nil {
			request.ContentLength = int64(len("photo"))
		}
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		require.NoError(t,
			v4.NewSigner().SignHTTP(t.Context(), accessKey, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", signedAt))
		request.Header.Set("X-Forwarded-For", clientAddress)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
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

	// The time for which the client is still sending moves the cutoff.
	signedAt := time.Now().Add(-time.Minute)
	require.Equal(t, http.StatusNoContent,
		sendRequest("gateway-1", http.MethodDelete, "slow", client, signedAt.Add(2*time.Second), nil))
	body, sender := io.Pipe()
	go func() {
		time.Sleep(3 * time.Second)
		_, _ = io.WriteString(sender, "photo") // The response shows a failure.
		sender.Close()
	}()
	require.Equal(t, http.StatusOK, sendRequest("gateway-2", http.MethodPut, "slow", client, signedAt, body))
}
