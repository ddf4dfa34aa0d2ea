package gateway_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

// commitDelayedPut commits a PUT that arrived at arrivedAt, through a client that knew no log index then.
func commitDelayedPut(t *testing.T, cluster *harness.Cluster, bucket, key string, arrivedAt time.Time) error {
	client := cluster.ConnectMetadata()
	var resolution metaclient.Resolution
	harness.WaitUntil(t, func() (err error) {
		resolution, err = client.Resolve(t.Context(), "", bucket, "", model.LatestVersion)
		return err
	})
	_, err := client.CommitFor(t.Context(), waitingRequester{arrivedAt}, indexcmd.Command{
		PutObject: &indexcmd.PutObject{Bucket: resolution.Bucket.ID, Object: model.Object{Key: key}},
	})
	return err
}

func TestWriteThatWaitedForAnElectionFollowsTheEarlierOnes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3, GatewayCount: 1})
	bucket, leader := cluster.CreateBucket("photos"), cluster.GetStatus().Leader
	followers := slices.DeleteFunc(cluster.ListNames(harness.RoleMeta),
		func(name string) bool { return name == leader })
	// Only the other follower has the write, so it wins the election.
	cluster.Kill(followers[0])
	abandonedAt := time.Now()
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	bucket.PutRandomObject("photo", 100)
	cluster.Kill(leader)
	time.Sleep(metaclient.MaxUndetectedDelay)
	arrivedAt := time.Now()
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	cluster.Start(followers[0])
	require.ErrorContains(t, commitDelayedPut(t, cluster, bucket.Name, "photo", abandonedAt), "would undo a newer one")
	require.NoError(t, commitDelayedPut(t, cluster, bucket.Name, "photo", arrivedAt))
}

func TestWriteThatWaitedForARestartOfAllMembersSucceeds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	abandonedAt := time.Now()
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	bucket.PutRandomObject("overwritten", 100)
	cluster.Kill("meta-1")
	arrivedAt := time.Now()
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	cluster.Start("meta-1")
	require.NoError(t, commitDelayedPut(t, cluster, bucket.Name, "photo", arrivedAt))
	require.ErrorContains(t, commitDelayedPut(t, cluster, bucket.Name, "overwritten", abandonedAt),
		"would undo a newer one")
	require.NoError(t, commitDelayedPut(t, cluster, bucket.Name, "overwritten", arrivedAt))
}

// simulateReboot changes the ID of the monotonic clock in the Raft log of a stopped member.
func simulateReboot(t *testing.T, nodeDirectory string) {
	const stateKey, lastAppendField, clockIDField = "s", 3, 2
	database, err := pebble.Open(filepath.Join(nodeDirectory, "raft", "log"), &pebble.Options{})
	require.NoError(t, err)
	value, closer, err := database.Get([]byte(stateKey))
	require.NoError(t, err)
	var state, lastAppend map[int]cbor.RawMessage
	require.NoError(t, codec.Unmarshal(value, &state))
	require.NoError(t, closer.Close())
	require.NoError(t, codec.Unmarshal(state[lastAppendField], &lastAppend))
	lastAppend[clockIDField] = codec.Marshal(1)
	state[lastAppendField] = codec.Marshal(lastAppend)
	require.NoError(t, database.Set([]byte(stateKey), codec.Marshal(state), pebble.Sync))
	require.NoError(t, database.Close())
}

// Only a wall clock could show that the log of an earlier boot is older than a request that has waited.
func TestWriteThatWaitedForARebootOfAllMembersUndoesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	abandonedAt := time.Now()
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	bucket.PutRandomObject("photo", 100)
	cluster.Kill("meta-1")
	simulateReboot(t, cluster.Dev.GetNodeDirectory("meta-1"))
	cluster.Start("meta-1")
	require.ErrorContains(t, commitDelayedPut(t, cluster, bucket.Name, "photo", abandonedAt), "would undo a newer one")
	require.NoError(t, commitDelayedPut(t, cluster, bucket.Name, "photo", time.Now()))
}
