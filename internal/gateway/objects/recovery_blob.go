package objects

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/gateway/dataclient"
)

// WriteRecoveryBlob seals, stores and commits one blob of the recovery log, which belongs to no object.
// It returns command with its Blob, Seal and Placement.
func (s *Store) WriteRecoveryBlob(
	ctx context.Context, command indexcmd.AddRecoveryBlob, content []byte,
) (indexcmd.AddRecoveryBlob, error) {
	upload := transfer{store: s, requester: metaclient.NoRequester}
	key := recoverylog.SegmentBlobKey
	if command.Checkpoint != 0 {
		key = recoverylog.CheckpointBlobKey
	}
	if err := upload.sealer.start(ctx, s, recoverylog.BlobBucket, key); err != nil {
		return command, err
	}
	blob := upload.sealer.sealContent(content, nil)
	defer blob.releaseBuffer()
	_, err := upload.writeAndCommit(ctx, blob,
		func(stored dataclient.StoredBlob) (indexcmd.Command, error) {
			command.Blob, command.Seal, command.Placement = stored.Ref, upload.sealer.seals[0], &stored.Placement
			step := &indexcmd.RecoveryLogStep{AddBlob: new(command)}
			return indexcmd.Command{Maintenance: &indexcmd.Maintenance{RecoveryLog: step}}, nil
		})
	return command, err
}
