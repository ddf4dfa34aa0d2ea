package salvage

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// A blob that the index lacks was either lost by a restore or deleted on purpose, and only the first
// kind is salvaged. The index gives two proofs of a deletion: its deletion log names the blob, or it
// has seen every commit of the blob's lineage and generation.

// selectTrustedPoints returns the points for hasSeenGeneration. Both branches of a forked log have the same
// lineage, so a point proves nothing after a fork. It is used only for a disk that returns after the restore
// of a backup has been finished, when the deletion log may have been trimmed.
func selectTrustedPoints(
	points []indexquery.RestorePoint, settings *model.Settings, lineage model.Lineage,
) []indexquery.RestorePoint {
	if settings.RestoreKind == model.RestoreUnknown || settings.NeedsSalvage(lineage) {
		return nil
	}
	return points[max(0, len(points)-1):]
}

// hasSeenGeneration reports whether the index contains every commit of a blob with this lineage and generation.
func hasSeenGeneration(points []indexquery.RestorePoint, lineage model.Lineage, generation model.Generation) bool {
	return slices.ContainsFunc(points, func(point indexquery.RestorePoint) bool {
		return point.Lineage == lineage && generation < point.Floor
	})
}

// mayHaveLostDuplicate reports whether a hedged write of an indexed blob may have left a duplicate that
// hasSeenGeneration does not cover. The indexed blob's record identifies that duplicate, even if a
// client deletes the object during the search.
func (s *salvager) mayHaveLostDuplicate(id model.BlobID) bool {
	point, generation := s.history.GetLastPoint(), id.GetGeneration()
	return len(s.history.Points) > 0 && generation <= point.Generation &&
		generation+1 >= s.history.GetChain(s.interruptedRestoreCount)[0].Floor
}

// maxRequestAge is how long a request can have waited, for example for a paused gateway, and still be authentic.
const maxRequestAge = 15 * time.Minute

// maxClockStep bounds how far RestorePoint.Time trails the members' clocks. From model.Format4 on, uploads have
// their times from those clocks, while a version or a mutation can have a later one from a fast gateway.
const maxClockStep = 2 * time.Second

// findRestorePoint returns the point of the restore that has lost found.
func (s *salvager) findRestorePoint(found *upload) indexquery.RestorePoint {
	return s.history.GetChain(s.interruptedRestoreCount).FindPoint(time.UnixMicro(found.writtenAt))
}

// mayUndoChange reports whether found could undo a change that the backup has (invariant I6). An upload that
// began before the backup, and that the backup lacks, was either in flight or has failed. The disks do not show
// when its client gave up, so any recent change to its key or bucket may have followed that.
// After a fork, the backup is the index of the branch that was kept. An adoption has no restore point.
func (s *salvager) mayUndoChange(ctx context.Context, found *upload, bucketName, key string) (bool, error) {
	if found.last == nil {
		return s.mayUnsealedUploadUndoChange(ctx, found, bucketName, key)
	}
	arrivedAt := time.UnixMicro(found.writtenAt).UnixMilli() - found.last.RequestAge
	point := s.findRestorePoint(found)
	if s.isPartlyCollected(found, point) {
		return true, nil
	}
	lastChangeTime := max(point.Time, point.MutationTime)
	if found.last.RecordsFailure {
		lastChangeTime = min(lastChangeTime, point.Time+maxClockStep.Milliseconds())
	}
	if arrivedAt > lastChangeTime {
		return false, nil
	}
	// The end of a restore drops the recent changes, and lets the index trim its deletion log.
	if s.isFinished || (point.Kind != model.RestoreUnknown && s.precedesRecentChanges(found, point)) {
		return true, nil
	}
	bucket, err := s.buckets.findBucket(ctx, bucketName)
	if err != nil {
		return false, err
	}
	versions, err := indexread.ResolveVersions(ctx, s.index, []indexquery.ResolveQuery{{Bucket: bucketName, Key: key}})
	if err != nil || (versions[0] != nil && mayFollowRequest(versions[0], arrivedAt, point.Kind)) {
		return true, err
	}
	query := &indexquery.RestoredChangeQuery{Name: bucketName}
	if bucket != nil && bucket.CreatedAt <= arrivedAt {
		query = &indexquery.RestoredChangeQuery{Bucket: bucket.ID, Name: key}
	}
	result, _, err := s.index.Query(ctx, indexquery.Query{RestoredChange: query})
	return result.HasRestoredChange, err
}

// isPartlyCollected reports whether found is old enough for collection, and has fewer copies than an acknowledged
// upload although every disk was searched. It has then failed or was deleted, and survives on a disk that was down.
// After a fork, nothing else tells it from an upload of a discarded branch.
func (s *salvager) isPartlyCollected(found *upload, point indexquery.RestorePoint) bool {
	return len(s.report.UnreachableNodes)+s.replacedDiskCount+s.unknownDiskCount == 0 &&
		!slices.ContainsFunc(found.pieces[len(found.pieces)-1].records, func(stored record) bool {
			return stored.Ref.ID.GetGeneration() >= point.Floor || len(stored.Nodes) >= s.placementMap.GetReplicaCount()
		})
}

// lacksCopies reports whether found has too few copies for a version that the lost index still had. It was then never
// stored on all owners, or was collected, along with any record of its failure, except from disks that were down.
// One missing copy shows nothing: it may be corrupt.
func (s *salvager) lacksCopies(found *upload) bool {
	return found.position == "" && !found.isDropped() && !found.isReencrypted &&
		(found.last == nil || found.last.ResealedVersion == 0) && found.countCopies() < s.getMinCopyCount()
}

// getMinCopyCount returns the fewest copies of an acknowledged upload that the searched disks are expected to hold.
func (s *salvager) getMinCopyCount() int {
	return s.placementMap.GetReplicaCount() - max(1, s.unsearchedCount+s.unknownDiskCount)
}

// precedesRecentChanges reports whether RestoredChangeQuery may lack a change that followed found. The index
// keeps changes for at least one grace period.
func (s *salvager) precedesRecentChanges(found *upload, point indexquery.RestorePoint) bool {
	generation := found.pieces[len(found.pieces)-1].records[0].Ref.ID.GetGeneration()
	return generation < point.Floor ||
		time.UnixMicro(found.getEffectiveAt()).Add(s.gracePeriod).Before(time.UnixMilli(point.Time))
}

// mayFollowRequest reports whether version may be newer than a request that a gateway received at arrivedAt.
// After a fork, the margin of maxRequestAge would also exclude the acknowledged overwrites of the other branches.
func mayFollowRequest(version *model.Object, arrivedAt int64, kind model.RestoreKind) bool {
	if kind != model.RestoreUnknown || version.IsDeleteMarker {
		arrivedAt -= maxRequestAge.Milliseconds()
	}
	return version.GetWriteTime() > arrivedAt
}

// markDeletedBlobs reads the whole deletion log. It runs after the scan, so it includes every blob
// that the scan missed in the index because a client had just deleted it.
func (s *salvager) markDeletedBlobs(ctx context.Context, index indexread.Index, records *recordTable) error {
	_, state, err := indexread.RunQuery(ctx, index, indexquery.Query{Settings: true})
	if err != nil {
		return err
	}
	query := &indexquery.DeletionsQuery{Generation: s.history.DeletionFloor, Limit: rowsPerPage * pagesPerQuery}
	for partition := range s.placementMap.Partitions() {
		query.Partitions = append(query.Partitions, partition.ID)
	}
	for query.Generation <= state.Generation {
		result, _, err := indexread.RunQuery(ctx, index, indexquery.Query{Deletions: new(*query)})
		if err != nil {
			return err
		}
		page := result.Deletions
		for _, id := range page.Blobs {
			if err := records.markBlob(id, markDeleted); err != nil {
				return err
			}
		}
		if page.IsTruncated {
			query.After = &page.Blobs[len(page.Blobs)-1]
		} else {
			query.Generation, query.After = query.Generation+1, nil
		}
	}
	return nil
}
