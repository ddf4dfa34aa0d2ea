package restore

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/index"
	"photostore/internal/meta/restore"
	"photostore/test/harness"
)

func TestDryRunBuildsOneIndexAlthoughItsFramesAreOverwrittenMeanwhile(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: minLogBytes})
	c.makeChanges("photo")
	client := c.ConnectMetadata()
	placementMap, err := client.RefreshMap(t.Context())
	require.NoError(t, err)
	var disks []wire.DiskAnnouncement
	for node := range placementMap.Nodes() {
		disks = append(disks,
			wire.DiskAnnouncement{Cluster: client.GetState().Cluster, Disk: node.Disk, Address: node.Address})
	}
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	var acknowledgedIndex model.LogIndex
	source := restore.Source{
		Transport: client.GetTransport(), CheckCluster: func(model.ClusterID) error { return nil },
		ListDisks: func() []wire.DiskAnnouncement { return disks },
		OnProgress: func(description string) {
			if description != "verifying the checkpoint" {
				return
			} else if acknowledgedIndex != 0 {
				cancel(errors.New("the checkpoint was downloaded again"))
				return
			}
			c.sendLargestBatches(c.photos, largestBatchesPerLog*3/2+1)
			acknowledgedIndex = model.LogIndex(c.readStoredIndex())
			c.WaitUntilRecoverable()
		},
	}
	err = source.UseIndex(ctx, index.Config{}, func(rebuilt restore.Result) error {
		require.True(t, rebuilt.HasWholeLog)
		require.GreaterOrEqual(t, rebuilt.Index.GetPosition().Index, acknowledgedIndex)
		return nil
	})
	require.NoError(t, errors.Join(context.Cause(ctx), err))
}
