package datanode

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/keystore"
)

func TestTailWorksWithoutAMetadataNodeAndMovesToALogDirectory(t *testing.T) {
	c := newTestCluster(t)
	c.startNode("")
	heartbeat, key := c.getHeartbeat(), model.GenerateDataKey()
	require.NoError(t, c.stopNode())
	_, silentAddress := rpctest.StartServer(t, c.config.Credentials, func(*rpc.Server) {})
	c.config.MetaAddresses, c.config.ListenAddress = []string{silentAddress}, heartbeat.Registration.Address
	c.startNode(model.CodeUnavailable)

	request := wire.AppendFrameRequest{Tail: heartbeat.Report.Tail.ID, Frame: recoverylog.Frame{
		Header:  recoverylog.FrameHeader{Cluster: 8, Epoch: 3, Last: model.EntryID{Index: 5}},
		Entries: recoverylog.SealEntries(&key, []model.LogEntry{{ID: model.EntryID{Index: 5}}}),
	}}
	appendFrame := func() model.Code {
		_, err := wire.MethodAppendFrame.Call(t.Context(), c.client, c.config.ListenAddress, &request)
		return model.CodeOf(err)
	}
	require.Equal(t, model.CodeWrongCluster, appendFrame())
	request.Frame.Header.Cluster = 7
	require.Equal(t, model.CodeInvalidArgument, appendFrame(), "the disk lacks the data key")
	request.Key = &key
	require.Empty(t, appendFrame())
	wrappers := seal.NewWrappers(c.config.Credentials.GetSecrets())
	inventory, err := keystore.New(vfs.Default, c.config.Directory, wrappers).ReadInventory()
	require.NoError(t, err)
	require.Equal(t, []model.DataKey{key}, inventory.Keys)

	require.NoError(t, c.stopNode())
	c.config.Log.Directory = t.TempDir()
	c.startNode(model.CodeUnavailable)
	var page *wire.TailPage
	c.waitUntil(func() bool { // The first call may use the connection to the former process.
		page, err = wire.MethodReadTail.Call(t.Context(), c.client, c.config.ListenAddress,
			&wire.ReadTailRequest{Cluster: 7})
		return err == nil
	})
	require.Equal(t, []recoverylog.Frame{request.Frame}, page.Frames)
	require.Empty(t, appendFrame(), "the file keeps its ID")
}
