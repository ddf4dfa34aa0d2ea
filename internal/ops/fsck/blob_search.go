package fsck

import (
	"context"
	"sync"

	"photostore/internal/cluster/model"
)

// BlobSearch finds blobs on any node and in any stripe, whether or not the index has them. It is safe for concurrent
// use.
type BlobSearch struct {
	audit *audit
	// mutex guards audit.unindexedStripes.
	mutex sync.Mutex
}

// NewBlobSearch contacts nothing yet.
func NewBlobSearch(index Index) *BlobSearch {
	return &BlobSearch{audit: &audit{index: index, nodes: newNodeClient(index.GetTransport())}}
}

// FindSources returns a source for each of refs, or nil if one of them is not readable.
func (s *BlobSearch) FindSources(ctx context.Context, refs []model.BlobRef) (sources []BlobSource, _ error) {
	blobs := newStoredBlobs(refs)
	placementMap, err := s.audit.searchAllNodes(ctx, blobs)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.audit.useUnindexedStripes(ctx, placementMap, blobs); err != nil {
		return nil, err
	}
	for _, blob := range blobs {
		if !blob.isReadable() {
			return nil, nil
		}
		sources = append(sources, blob.describeSource())
	}
	return sources, nil
}

// GetUnreachableNodes returns the nodes that have failed a search so far, as in Report.
func (s *BlobSearch) GetUnreachableNodes() map[string]string { return s.audit.nodes.describeFailures() }
