package salvage

import (
	"context"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// mayUnsealedUploadUndoChange is mayUndoChange for an upload of format 1, which has a generation but no time.
func (s *salvager) mayUnsealedUploadUndoChange(
	ctx context.Context, found *upload, bucketName, key string,
) (bool, error) {
	point := s.findRestorePoint(found)
	isBelowFloor, followsBackup := true, false
	for _, stored := range found.pieces[0].records {
		if generation := stored.Ref.ID.GetGeneration(); !stored.IsIndexed {
			isBelowFloor = isBelowFloor && generation < point.Floor
			followsBackup = followsBackup || generation > point.Generation
		}
	}
	if point.LastID == 0 || followsBackup {
		return false, nil
	}
	if s.isFinished || found.hasIndexedRecordOfKey || (point.Kind != model.RestoreUnknown && isBelowFloor) ||
		s.isPartlyCollected(found, point) {
		return true, nil
	}
	bucket, err := s.buckets.findBucket(ctx, bucketName)
	if err != nil {
		return false, err
	}
	queries := []indexquery.Query{{RestoredChange: &indexquery.RestoredChangeQuery{Name: bucketName}}}
	if bucket != nil {
		queries = append(queries,
			indexquery.Query{RestoredChange: &indexquery.RestoredChangeQuery{Bucket: bucket.ID, Name: key}})
	}
	for _, query := range queries {
		if result, _, err := s.index.Query(ctx, query); err != nil || result.HasRestoredChange {
			return true, err
		}
	}
	return false, nil
}
