package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/test/harness"
	"photostore/test/knownbug"
)

// The change of the tags may come from the PUT's own client, after it has given up behind a proxy.
func TestKnownBugDelayedWriteSucceedsAfterAChangeOfTags(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject(*photoKey, 100)
	arrivedAt := time.Now()
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	_, err := bucket.Client.DeleteObjectTagging(t.Context(),
		&s3.DeleteObjectTaggingInput{Bucket: &bucket.Name, Key: photoKey})
	require.NoError(t, err)
	knownbug.ExpectFailure(t, commitDelayedPut(t, cluster, bucket.Name, *photoKey, arrivedAt))
}

// The gateway receives the same bytes from a proxy that has held the PUT as from a client that sends it late.
func TestKnownBugPresignedPutThatAProxyDelayedRevivesNoObject(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	held := presignRequest(t, bucket, http.MethodPut, *photoKey)
	time.Sleep(2 * time.Second)
	require.NoError(t, deletePhoto(t.Context(), bucket.Client, &bucket.Name))
	response, err := http.DefaultClient.Do(held)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	var violation error
	if response.StatusCode == http.StatusOK {
		violation = fmt.Errorf("the held PUT has revived the deleted key %q", *photoKey)
	}
	knownbug.ExpectFailure(t, violation)
}
