package objects

import (
	"context"
	"math/big"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/gateway/dataclient"
)

// CompleteUpload commits command. If the cluster seals, it first writes a blob without content
// whose descriptor records the chosen parts and the attributes. Without it, salvage could not tell
// a completed upload from an abandoned one, or from one that has lost its last parts.
func (s *Store) CompleteUpload(
	ctx context.Context, requester metaclient.Requester, bucket *model.Bucket, command indexcmd.CompleteUpload,
) (indexcmd.CommandResult, error) {
	summary := command.Object
	var partNumbers big.Int
	for _, part := range summary.Parts {
		partNumbers.SetBit(&partNumbers, part.Number, 1)
	}
	summary.Key, summary.Parts = "", nil
	completion := transfer{
		store: s, requester: requester, bucket: bucket, key: command.Upload.Target.Key,
		sealer: sealer{common: seal.Descriptor{Upload: command.Upload.ID, CompletedParts: partNumbers.Bytes()}},
	}
	if err := completion.sealer.start(ctx, s, bucket.Name, command.Upload.Target.Key); err != nil {
		return indexcmd.CommandResult{}, err
	}
	blob := completion.sealer.sealContent(nil, &summary)
	defer blob.releaseBuffer()
	buildCommand := func(stored dataclient.StoredBlob) (indexcmd.Command, error) {
		attempt := command
		attempt.Object.Blobs, attempt.Object.Seals = []model.BlobRef{stored.Ref}, completion.sealer.seals
		attempt.Placement = &stored.Placement
		return indexcmd.Command{CompleteUpload: &attempt}, nil
	}
	return completion.writeAndCommit(ctx, blob, buildCommand)
}
