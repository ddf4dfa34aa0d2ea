package metanode

import (
	"context"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/wire"
)

func (n *node) handleLocateBlobs(
	_ context.Context, request *wire.LocateBlobsRequest,
) (*wire.LocateBlobsResponse, error) {
	results, _, err := n.index.Read([]indexquery.Query{{Stripes: request.Blobs}})
	if err != nil {
		return nil, err
	}
	if results[0].Error != nil {
		return nil, results[0].Error
	}
	return &wire.LocateBlobsResponse{Stripes: results[0].Stripes}, nil
}
