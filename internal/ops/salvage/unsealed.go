package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// mayUnsealedUploadUndoChange is mayUndoChange for an upload of format 1, which has a generation but no time.
func (s *salvager) mayUnsealedUploadUndoChange(
	ctx context.Context, found *upload, bucketName, key string,
) (bool, error) {
	point := s.findRestorePoint(found)
	// A last part looks like a whole object if the backup has the parts before it.
	if mayBePart, err := s.hasRestoredMultipartUpload(ctx, bucketName, key); mayBePart || err != nil {
		return true, err
	}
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

// hasRestoredMultipartUpload reports whether the backup has an unfinished multipart upload of key.
func (s *salvager) hasRestoredMultipartUpload(ctx context.Context, bucketName, key string) (bool, error) {
	bucket, err := s.buckets.findBucket(ctx, bucketName)
	if bucket == nil || err != nil {
		return false, err
	}
	result, _, err := s.index.Query(ctx, indexquery.Query{ListUploads: &indexquery.ListUploadsQuery{
		Range: indexquery.ListRange{Bucket: bucket.ID, Prefix: key, Limit: 1},
	}})
	if model.CodeOf(err) == model.CodeNoSuchBucket {
		return false, nil
	}
	return err == nil && slices.ContainsFunc(result.Uploads.Uploads, func(oldest model.Upload) bool {
		return oldest.Key == key && uint64(oldest.ID) <= s.history.GetLastPoint().LastID
	}), err
}

// generationHeader has piece.getLastGeneration for an upload of format 1.
const generationHeader = metadataPrefix + "generation"

// getLastGeneration returns the generation of the last upload of an unsealed content.
func (p *piece) getLastGeneration() (generation model.Generation) {
	for _, stored := range p.records {
		generation = max(generation, stored.Ref.ID.GetGeneration())
	}
	return generation
}

// isGenerationAfterBackup reports whether an unsealed blob of generation is newer than every version of the backup.
// Such a blob does not name its lineage or branch, and each of those counts its own generations.
func isGenerationAfterBackup(generation model.Generation, point indexquery.RestorePoint) bool {
	return point.Kind != model.RestoreUnknown && point.Lineage == 0 && generation > point.Generation
}

// hasGenerationAfterBackup is isGenerationAfterBackup for a salvaged version.
func (k targetKey) hasGenerationAfterBackup(upload *model.Object) bool {
	return len(k.chain) > 0 && isGenerationAfterBackup(getUploadGeneration(upload), k.chain[0])
}

func getUploadGeneration(salvaged *model.Object) model.Generation {
	generation, _ := strconv.ParseUint(findHeader(salvaged, generationHeader), 10, 32) // It is zero without the header.
	return model.Generation(generation)
}

// compareSalvagedVersions orders salvaged versions, or their linked receipts, oldest upload first.
func compareSalvagedVersions(a, b *model.Object) int {
	return cmp.Or(getEffectiveAt(a).Compare(getEffectiveAt(b)),
		cmp.Compare(getUploadGeneration(a), getUploadGeneration(b)))
}

// listRepeatedPieces returns the unsealed upload after the backup that collectPieces has left out of pieces, because
// it has the content of the key's newest version. It lacks the attributes of that version, so it returns only if that
// has lost a blob, or if an upload between the two would otherwise become current.
func (s *salvager) listRepeatedPieces(records []record, pieces []*piece, indexed []*model.Object) ([]*piece, error) {
	point := s.history.GetChain(s.interruptedRestoreCount)[0]
	omitted := slices.DeleteFunc(slices.Clone(records), func(stored record) bool {
		return len(stored.Descriptor) > 0 || !isGenerationAfterBackup(stored.Ref.ID.GetGeneration(), point) ||
			slices.ContainsFunc(pieces, func(known *piece) bool {
				return known.records[0].Ref.Size == stored.Ref.Size && known.records[0].Ref.CRC == stored.Ref.CRC
			})
	})
	repeated, _ := collectPieces(omitted, nil, nil, nil) // The caller has recorded the failures of records.
	mayPrecedeRepetition := func(other *piece) bool {
		return other.descriptor == nil && other.isLost(s.report.Lineage) &&
			other.getLastGeneration() >= point.Generation
	}
	// An unsearched disk may hold such an upload.
	if len(repeated) == 0 || len(indexed) == 0 || s.unsearchedCount > 0 ||
		slices.ContainsFunc(pieces, mayPrecedeRepetition) {
		return repeated, nil
	}
	if isMissing, err := s.records.hasMissingBlob(indexed[0].Blobs); !isMissing || err != nil {
		return nil, err
	}
	return repeated, nil
}

// removeReencryptedUnsealed removes each upload of format 1 whose content a re-encryption among uploads returns. It has
// no salt by which that could name it. The re-encryption stays, because it has the version's attributes and time.
func removeReencryptedUnsealed(
	uploads []*upload, indexed []*model.Object, hasEqualContent func(first, second *upload) bool,
) []*upload {
	reencryptions := slices.DeleteFunc(slices.Clone(uploads), func(found *upload) bool {
		ids := found.formatReencryptionIDs()
		if found.last != nil && found.last.IsSalvageCopy {
			ids += " " + findHeader(found.last.Summary, reencryptionsHeader)
		}
		return found.failure != "" || found.isSuperseded ||
			!slices.ContainsFunc(strings.Fields(ids), func(id string) bool {
				versionID, lacksSalt := strings.CutSuffix(id, "-")
				return lacksSalt && !slices.ContainsFunc(indexed,
					func(version *model.Object) bool { return fmt.Sprint(uint64(version.Version)) == versionID })
			})
	})
	return slices.DeleteFunc(uploads, func(found *upload) bool {
		return found.last == nil && found.position == "" && !found.isDropped() &&
			slices.ContainsFunc(reencryptions, func(other *upload) bool {
				return found.getSize() == other.getSize() && hasEqualContent(found, other)
			})
	})
}
