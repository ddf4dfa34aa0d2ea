package upgrade

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// Invariant I6 in format 4, for each release of the leader and of the gateway.
func TestDelayedRequestUndoesNoLaterOneDuringAnUpgrade(t *testing.T) {
	cluster := startOldCluster(t)
	bucket, layout := cluster.CreateBucket("photos"), cluster.GetLayout()
	accessKey := aws.Credentials{AccessKeyID: layout.AccessKeyID, SecretAccessKey: layout.SecretAccessKey}
	sendRequest := func(gateway, method, key string, signedAt time.Time) int {
		url := "http://" + cluster.GetNode(gateway).Address + "/" + bucket.Name + "/" + key
		request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
		require.NoError(t, err)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		require.NoError(t,
			v4.NewSigner().SignHTTP(t.Context(), accessKey, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", signedAt))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	requireRefusals := func(leader string) {
		for writer, deleter := range map[string]string{"gateway-1": "gateway-2", "gateway-2": "gateway-1"} {
			key, now := leader+"-"+writer, time.Now()
			require.Equal(t, http.StatusNoContent, sendRequest(deleter, http.MethodDelete, key, now))
			require.Equal(t, http.StatusServiceUnavailable,
				sendRequest(writer, http.MethodPut, key, now.Add(-3*time.Second)), key)
			require.Equal(t, http.StatusNotFound, sendRequest(writer, http.MethodHead, key, now), key)
			require.Equal(t, http.StatusOK, sendRequest(writer, http.MethodPut, key, now.Add(-time.Second)), key)
		}
	}
	restartNodes(cluster, "gateway-1")
	requireRefusals("old-leader")
	restartNodes(cluster, cluster.ListNames(harness.RoleMeta)...)
	requireRefusals("new-leader")
}
