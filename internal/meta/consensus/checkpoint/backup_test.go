package checkpoint

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
)

func TestBackupUsesAnotherMemberAfterAFailedDownload(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	_, failingAddress := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodOpenCheckpoint.Handle(server,
			func(context.Context, *wire.OpenCheckpointRequest) (*wire.Checkpoint, error) {
				return &wire.Checkpoint{Files: []wire.CheckpointFile{{Name: "unreadable", Size: 1}}}, nil
			})
		wire.MethodReadCheckpoint.HandleInline(server,
			func(_ *wire.ReadCheckpointRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
				responder.Respond(nil, nil, model.Errorf(model.CodeUnavailable, "the member is stopping"))
			})
	})
	server, disk := startServerWithCredentials(t, credentials), vfs.NewMem()
	_, err := server.newReceiver(disk).WriteBackup(t.Context(), []string{failingAddress, server.address}, "copy", true)
	require.NoError(t, err)
	requireFiles(t, disk, disk.PathJoin("copy", filesDirectory), 1)
}
