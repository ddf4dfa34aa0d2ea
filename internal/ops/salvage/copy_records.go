package salvage

import (
	"context"
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
)

// resolveCopyRecords finds the shared blobs of each record of a copy among pieces, which belong to one key. It returns
// pieces without the records that need no export or cannot have one. indexed has the key's versions in the index.
func (s *salvager) resolveCopyRecords(
	ctx context.Context, pieces []*piece, indexed []*model.Object,
) (resolved []*piece, failures []error) {
	for _, found := range pieces {
		if found.isCopyRecord() && found.isLost(s.report.Lineage) {
			var err error
			if found.sharedPieces, err = s.findSharedPieces(ctx, found, indexed); err != nil {
				failures = append(failures, fmt.Errorf("the copy with the record %s: %w", found.records[0].Ref.ID, err))
			}
		}
		if !found.isCopyRecord() || len(found.sharedPieces) > 0 {
			resolved = append(resolved, found)
		}
	}
	return resolved, failures
}

// findSharedPieces returns nil if one of indexed equals the copy. It also does if a blob is on no searched disk,
// because a record can outlast the blobs of a copy that was deleted or rewritten.
func (s *salvager) findSharedPieces(ctx context.Context, copyRecord *piece, indexed []*model.Object) ([]*piece, error) {
	data, err := s.readPiece(ctx, copyRecord)
	if err != nil {
		return nil, err
	}
	defer data.Release()
	var shared model.Object
	if err := shared.UnmarshalBinary(data.Bytes); err != nil {
		return nil, err
	}
	attributes := copyRecord.descriptor.Summary.Attributes
	if slices.ContainsFunc(indexed, func(version *model.Object) bool {
		return slices.Equal(version.Blobs, shared.Blobs) && version.Attributes.Includes(attributes)
	}) {
		return nil, nil
	}
	sources, err := s.blobSearch.FindSources(ctx, shared.Blobs)
	if err != nil || sources != nil {
		return listPieces(sources, shared.Seals), err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, cause := range s.blobSearch.GetUnreachableNodes() {
		for _, node := range s.reachableNodes {
			if _, isUncertain := s.uncertainties[node.ID]; node.Name == name && !isUncertain {
				return nil, fmt.Errorf("node %s may have its blobs: %s", name, cause)
			}
		}
	}
	return nil, nil
}
