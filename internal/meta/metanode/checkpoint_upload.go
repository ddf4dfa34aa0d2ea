package metanode

import (
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/logchain"
)

func (n *node) registerCheckpointUploads(server *rpc.Server) {
	wire.MethodUploadCheckpoint.Handle(server, n.handleUploadCheckpoint)
	uploader := &logchain.Uploader{
		Upload: n.handleUploadCheckpoint, Stopped: n.group.Done(),
		GetPending: func() recoverylog.CheckpointID { return n.index.GetRecoveryChain().Pending },
	}
	wire.MethodAwaitCheckpoint.Handle(server, uploader.AwaitCheckpoint)
}
