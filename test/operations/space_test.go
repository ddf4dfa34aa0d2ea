package operations

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestNearlyFullMetadataDiskRefusesPutsAndTakesDeletes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	content := bucket.PutRandomObject("kept", 1000)
	bucket.PutRandomObject("deleted", 1000)
	restartWithReserve := func(reserve string, isFull bool) {
		cluster.SetArguments("meta-3", "--reserve", reserve)
		cluster.Terminate("meta-3")
		cluster.Start("meta-3")
		cluster.WaitForReadiness("meta-3")
		cluster.WaitForStatus(func(status *statusapi.Status) error {
			if status.Settings.IndexFull != isFull {
				return fmt.Errorf("index_full is not %t with --reserve %s", isFull, reserve)
			}
			return nil
		})
	}

	restartWithReserve("1EiB", true)
	err := bucket.PutObject(t.Context(), "kept", []byte("replacement"))
	require.ErrorContains(t, err, "a metadata disk is nearly full")
	require.GreaterOrEqual(t, harness.GetHTTPStatus(err), http.StatusInternalServerError)
	require.Contains(t, cluster.Run("status"), "a metadata disk is nearly full")
	bucket.RequireObject("kept", content)
	_, err = bucket.Client.DeleteObjectTagging(t.Context(),
		&s3.DeleteObjectTaggingInput{Bucket: &bucket.Name, Key: new("kept")})
	require.NoError(t, err)
	_, err = bucket.Client.PutObjectAcl(t.Context(),
		&s3.PutObjectAclInput{Bucket: &bucket.Name, Key: new("kept"), ACL: types.ObjectCannedACLPrivate})
	require.NoError(t, err)
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	_, err = bucket.GetObject(t.Context(), "deleted")
	require.Equal(t, "NoSuchKey", harness.GetErrorCode(err))

	restartWithReserve("1MiB", false)
	bucket.RequireObject("new", bucket.PutRandomObject("new", 1000))
}

const fullIndexRequestCount = 200

// countEntriesOfFullIndex returns the log's growth during fullIndexRequestCount calls of sendRequest, including the
// leader's maintenance.
func countEntriesOfFullIndex(t *testing.T, sendRequest func(*harness.Bucket)) int {
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("existing", 1000)
	cluster.SetArguments("meta-1", "--reserve", "1EiB")
	cluster.Terminate("meta-1")
	cluster.Start("meta-1")
	cluster.WaitForReadiness("meta-1")
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if !status.Settings.IndexFull {
			return errors.New("index_full is not set")
		}
		return nil
	})
	// The status can be ahead of the gateway, which has the setting at the latest with this answer.
	require.ErrorContains(t, bucket.PutObject(t.Context(), "photo", nil), "a metadata disk is nearly full")

	client := cluster.ConnectMetadata()
	before, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	for range fullIndexRequestCount {
		sendRequest(bucket)
	}
	after, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	return int(after.Index - before.Index)
}

func TestUploadsRefusedByAFullIndexStayOutOfTheLog(t *testing.T) {
	t.Parallel()
	entryCount := countEntriesOfFullIndex(t, func(bucket *harness.Bucket) {
		require.ErrorContains(t, bucket.PutObject(t.Context(), "photo", nil), "a metadata disk is nearly full")
	})
	require.Less(t, entryCount, fullIndexRequestCount)
}

func TestChangesOfTagsStayOutOfTheLogOfAFullIndex(t *testing.T) {
	t.Parallel()
	entryCount := countEntriesOfFullIndex(t, func(bucket *harness.Bucket) {
		_, err := bucket.Client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: &bucket.Name, Key: new("existing"),
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("album"), Value: new("summer")}}},
		})
		require.ErrorContains(t, err, "a metadata disk is nearly full")
	})
	require.Less(t, entryCount, fullIndexRequestCount)
}

func TestNewLeaderKeepsRefusingUploadsForAnotherMembersDisk(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3})
	cluster.SetArguments("meta-3", "--reserve", "1EiB")
	cluster.Terminate("meta-3")
	cluster.Start("meta-3")
	cluster.WaitForReadiness("meta-3")
	var successor string
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if successor = "meta-1"; status.Leader == successor {
			successor = "meta-2"
		}
		if !status.Settings.IndexFull {
			return errors.New("index_full is not set")
		}
		return nil
	})
	time.Sleep(6 * time.Second) // The reports that the followers have of each other expire.
	cluster.Run("member", "transfer", successor)
	cluster.Run("member", "verify")
	require.NotContains(t, cluster.ReadLog(successor), "refuses_new_objects=false")
}
