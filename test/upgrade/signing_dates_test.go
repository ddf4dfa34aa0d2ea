package upgrade

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// Invariant I6 in format 4, for each release of the leader and of the gateway, and across the rise of the format.
func TestDelayedRequestUndoesNoLaterOneDuringAnUpgrade(t *testing.T) {
	cluster := startOldCluster(t, release040)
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
	cluster.SetArguments("meta-1", release040.formatHoldFlag())
	restartNodes(cluster, cluster.ListNames(harness.RoleMeta)...)
	requireRefusals("new-leader")

	restartNodes(cluster, append(cluster.ListNames(harness.RoleData), "gateway-2")...)
	waitForUpgradeState(cluster, statusapi.UpgradeHeld,
		statusapi.UpgradeBlocker{Cause: statusapi.BlockerHold, Role: "meta", Name: "meta-1"})
	now := time.Now()
	require.Equal(t, http.StatusNoContent, sendRequest("gateway-1", http.MethodDelete, "held", now))
	cluster.Run("upgrade", "finalize")
	for _, gateway := range cluster.ListNames(harness.RoleGateway) {
		// The lookup tells the gateway the new format.
		require.Equal(t, http.StatusNotFound, sendRequest(gateway, http.MethodHead, "held", now))
		require.Equal(t, http.StatusServiceUnavailable,
			sendRequest(gateway, http.MethodPut, "held", now.Add(-3*time.Second)), gateway)
	}
	require.Equal(t, http.StatusNotFound, sendRequest("gateway-1", http.MethodHead, "held", now))
}
