package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

// Invariant I6. A proxy may hold the body of a PUT, so that must not undo its client's DELETE. It could precede it.
func TestKnownBugSmallSlowPutIsRefusedAfterItsClientsDelete(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket, layout := cluster.CreateBucket("photos"), cluster.GetLayout()
	accessKey := aws.Credentials{AccessKeyID: layout.AccessKeyID, SecretAccessKey: layout.SecretAccessKey}
	signRequest := func(method string, body io.Reader, size int64) *http.Request {
		url := "http://" + cluster.GetNode("gateway-1").Address + "/" + bucket.Name + "/photo"
		request, err := http.NewRequestWithContext(t.Context(), method, url, body)
		require.NoError(t, err)
		request.ContentLength = size
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		require.NoError(t,
			v4.NewSigner().SignHTTP(t.Context(), accessKey, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()))
		return request
	}
	body, sender := io.Pipe()
	defer sender.Close()
	put, statuses := signRequest(http.MethodPut, body, int64(len("photo"))), make(chan int, 1)
	go func() {
		defer close(statuses)
		statuses <- sendForStatus(t, put)
	}()
	time.Sleep(3 * time.Second)
	require.Equal(t, http.StatusNoContent, sendForStatus(t, signRequest(http.MethodDelete, nil, 0)))
	_, err := io.WriteString(sender, "photo")
	require.NoError(t, errors.Join(err, sender.Close()))
	status := <-statuses
	require.Equal(t, http.StatusNotFound, sendForStatus(t, signRequest(http.MethodHead, nil, 0)))
	var violation error
	if status != http.StatusOK {
		violation = fmt.Errorf("the PUT has got the status %d", status)
	}
	knownbug.ExpectFailure(t, violation)
}
