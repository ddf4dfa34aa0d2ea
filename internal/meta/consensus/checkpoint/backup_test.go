package checkpoint

import (
	"context"
	"testing"
	"time"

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

// startSlowSource serves one file of chunkCount chunks, at 50 ms for each.
func startSlowSource(t *testing.T, credentials *rpc.Credentials, chunkCount int64, isStalled bool) string {
	_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodRaftProbe.Handle(server, func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) {
			return &wire.MemberReport{IsStalled: isStalled}, nil
		})
		wire.MethodOpenCheckpoint.Handle(server,
			func(context.Context, *wire.OpenCheckpointRequest) (*wire.Checkpoint, error) {
				file := wire.CheckpointFile{Name: "slow", Size: chunkCount * chunkBytes}
				return &wire.Checkpoint{Files: []wire.CheckpointFile{file}}, nil
			})
		wire.MethodReadCheckpoint.HandleInline(server,
			func(request *wire.ReadCheckpointRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
				payload := &rpc.Payload{Buffer: buffer.Get(request.Length)}
				time.AfterFunc(50*time.Millisecond, func() { responder.Respond(nil, payload, nil) })
			})
	})
	return address
}

func TestBackupLeavesASlowSourceOnlyForAHealthyOne(t *testing.T) {
	for name, test := range map[string]struct{ isFirstStalled, isSecondStalled, expectsSlowSource bool }{
		"slow disk": {true, false, false}, "slow link": {false, false, true}, "all disks are slow": {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			credentials, disk := rpctest.NewCredentials(t), vfs.NewMem()
			healthy, chunkCount := startServerWithCredentials(t, credentials), int64(1000)
			if test.expectsSlowSource {
				chunkCount = 80
			}
			addresses := []string{startSlowSource(t, credentials, chunkCount, test.isFirstStalled), healthy.address}
			if test.isSecondStalled {
				addresses[1] = addresses[0]
			}
			receiver := healthy.newReceiver(disk)
			receiver.CallTimeout = 3 * time.Second
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30})
			backup, err := receiver.WriteBackup(t.Context(), addresses, "copy", true)
			require.NoError(t, err)
			require.Equal(t, test.expectsSlowSource, backup.Files[0].Name == "slow")
		})
	}
}
