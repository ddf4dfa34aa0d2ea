package fsck

import (
	"context"

	"photostore/internal/cluster/model"
)

// FindMissingBlobs returns the blobs that the data nodes have not shown, as a replica or in the stripe that the index
// names. The index need not list a replica. It also returns the error of each node that did not answer, by name.
func FindMissingBlobs(
	ctx context.Context, index Index, refs []model.BlobRef,
) (missing map[model.BlobID]struct{}, unreachableNodes map[string]string, err error) {
	a := &audit{index: index, nodes: newNodeClient(index.GetTransport())}
	blobs := newStoredBlobs(refs)
	if _, err := a.searchAllNodes(ctx, blobs); err != nil {
		return nil, a.nodes.describeFailures(), err
	}
	missing = map[model.BlobID]struct{}{}
	for _, blob := range blobs {
		if !blob.isReadable() {
			missing[blob.ref.ID] = struct{}{}
		}
	}
	return missing, a.nodes.describeFailures(), nil
}
