package fsck

import (
	"context"

	"photostore/internal/cluster/model"
)

// FindMissingBlobs returns the blobs that no data node has shown, whether or not the index lists them. It also returns
// the error of each node that did not answer, by name.
func FindMissingBlobs(
	ctx context.Context, index Index, refs []model.BlobRef,
) (missing map[model.BlobID]struct{}, unreachableNodes map[string]string, err error) {
	a := &audit{index: index, nodes: newNodeClient(index.GetTransport())}
	blobs := make([]*blobCopies, len(refs))
	for position, ref := range refs {
		blobs[position] = &blobCopies{ref: ref}
	}
	missing, err = a.searchAllNodes(ctx, blobs)
	return missing, a.nodes.describeFailures(), err
}
