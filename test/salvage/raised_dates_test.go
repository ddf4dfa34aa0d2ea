package salvage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// putFutureVersion commits an empty object as a gateway does whose clock is 10 minutes fast.
func (c *testCluster) putFutureVersion(bucketName, key string) {
	client := c.ConnectMetadata()
	resolution, err := client.Resolve(c.t.Context(), "", bucketName, "", model.LatestVersion)
	require.NoError(c.t, err)
	state := client.GetState()
	commands := []indexcmd.Command{
		{PutObject: &indexcmd.PutObject{Bucket: resolution.Bucket.ID, Object: model.Object{Key: key}}},
	}
	batch := &indexcmd.Batch{
		Version: indexcmd.SelectBatchVersion(commands), Cluster: state.Cluster, Lineage: state.Lineage,
		Session: 1, Sequence: 1, Generation: state.Generation, KnownIndex: state.Index,
		Time: time.Now().Add(10 * time.Minute).UnixMilli(), Commands: commands,
	}
	_, err = wire.MethodCommit.Call(c.t.Context(), client.GetTransport(), c.GetNode("meta-1").Address,
		&wire.CommitRequest{Witness: state.Witness, Batch: codec.Marshal(batch)})
	require.NoError(c.t, err)
	resolution, err = client.Resolve(c.t.Context(), "", bucketName, key, model.LatestVersion)
	require.NoError(c.t, err)
	require.Equal(c.t, batch.Time, resolution.Object.ModifiedAt)
}

func TestRestoreReturnsTheReencryptedOverwriteOfAFutureVersion(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putFutureVersion(versioned.Name, "photo")
	backup := c.takeBackup()
	objects := map[string][]byte{"photo": versioned.PutRandomObject("photo", 100)}
	c.rotateDataKey()
	c.runReencryption()
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })

	c.runDrill(backup)
	versioned.RequireObjects(objects)
}
