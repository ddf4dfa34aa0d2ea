package deletions

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/test/harness"
)

func TestClusterTimeFollowsTheClockAcrossElectionsAndStops(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{
		DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 16,
	})
	photos, client := c.CreateBucket("photos"), c.ConnectMetadata()
	for round, interrupt := range []func(){
		func() {},
		func() { c.Kill(c.GetStatus().Leader) },
		func() { c.KillAll(); c.StartAll() },
		func() { require.Contains(t, c.Run("clock", "set"), "The cluster time is now") },
	} {
		interrupt()
		key, sentAt := fmt.Sprint(round), markTime()
		harness.WaitUntil(t, func() error { return photos.PutObject(t.Context(), key, nil) })
		result, _, err := client.Query(t.Context(),
			indexquery.Query{Resolve: &indexquery.ResolveQuery{Bucket: photos.Name, Key: key}})
		require.NoError(t, err)
		require.WithinRange(t, time.UnixMilli(result.Object.ModifiedAt), sentAt, markTime(), "round %d", round)
	}
	require.Contains(t, c.Run("status"), "equal to the metadata nodes' clocks")
	wrongTime := time.Now().Add(time.Hour).UnixMilli()
	_, err := client.Commit(t.Context(), indexcmd.Command{SetClock: &indexcmd.SetClock{Time: wrongTime}})
	require.ErrorContains(t, err, "correct the clocks first")
}
