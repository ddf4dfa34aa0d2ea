package index

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// maxInventoryCount bounds a page of blobs or manifests.
const maxInventoryCount = 1 << 14

func (v *view) checkPartition(partition model.PartitionID) error {
	if !v.placementMap.HasPartition(partition) {
		return model.Errorf(model.CodeInvalidArgument, "the partition is %d, expected less than %d",
			partition, v.placementMap.GetPartitionCount())
	}
	return nil
}

func (v *view) readPartition(query *indexquery.PartitionQuery) (*indexquery.PartitionPage, error) {
	if err := v.checkPartition(query.Partition); err != nil {
		return nil, err
	}
	record := v.placementMap.GetPartition(query.Partition)
	page := &indexquery.PartitionPage{Record: *record}
	page.Holders, _ = v.placementMap.AppendReadOrder(nil, record)
	if query.IncludeOtherNodes {
		page.OtherNodes = v.placementMap.ListOtherNodes(record)
	}
	if query.IncludeDigest {
		page.DigestBefore = v.readDigestBefore(query.Partition, query.From)
	}
	limit := min(query.Limit, maxInventoryCount)
	end := computePrefixEnd(encodeBlobPrefix(query.Partition))
	for key, value := range v.scanRange(encodeBlobKey(query.Partition, query.From), end) {
		blob := v.decodeBlob(key, value)
		if len(page.Blobs) >= limit {
			page.Next = new(blob.ID)
			break
		}
		page.Blobs = append(page.Blobs, blob)
	}
	return page, nil
}

// readDeletions returns blobs by partition, and by ID within a partition.
func (v *view) readDeletions(query *indexquery.DeletionsQuery) (*indexquery.DeletionPage, error) {
	if !slices.IsSorted(query.Partitions) || query.Limit <= 0 {
		return nil, model.Errorf(model.CodeInvalidArgument,
			"a query for deletions needs ascending partitions and a positive limit")
	}
	page := &indexquery.DeletionPage{IsExpired: query.Generation < v.DeletionFloor}
	if page.IsExpired || len(query.Partitions) == 0 {
		return page, nil
	}
	if err := v.checkPartition(query.Partitions[len(query.Partitions)-1]); err != nil {
		return nil, err
	}
	prefix := tableDeletion.encodeNumber(uint64(query.Generation))
	iterator := v.openIterator(prefix, computePrefixEnd(prefix))
	if iterator == nil {
		return page, nil
	}
	defer v.closeIterator(iterator)
	if query.After != nil {
		prefix = computeSuccessor(encodeDeletionKey(query.Generation, v.locateBlob(*query.After), *query.After))
	}
	for isValid := iterator.SeekGE(prefix); isValid; {
		id := decodeBlobID(iterator.Key())
		position, isSelected := slices.BinarySearch(query.Partitions, v.locateBlob(id))
		switch {
		case position == len(query.Partitions):
			return page, nil
		case !isSelected:
			isValid = iterator.SeekGE(encodeDeletionKey(query.Generation, query.Partitions[position], model.BlobID{}))
		case len(page.Blobs) == min(query.Limit, maxInventoryCount):
			page.IsTruncated = true
			return page, nil
		default:
			page.Blobs = append(page.Blobs, id)
			isValid = iterator.Next()
		}
	}
	return page, nil
}

// readManifests reads up to Limit rows. The cursor is the key of the next row.
func (v *view) readManifests(query *indexquery.ManifestsQuery) (*indexquery.ManifestPage, error) {
	if query.Limit <= 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "the limit is %d, expected a positive number", query.Limit)
	}
	page := new(indexquery.ManifestPage)
	rowCount, blobCount := 0, 0
	for key, value := range v.scanVersions(query.Cursor) {
		if rowCount == min(query.Limit, maxInventoryCount) || blobCount >= maxInventoryCount {
			page.Next = slices.Clone(key)
			break
		}
		target := decodeObjectKey(key)
		row := v.decodeVersion(target.Key, value, table(key[0]))
		if !row.IsDeleteMarker {
			manifest := indexquery.Manifest{
				Bucket: v.bucketsByID[target.Bucket].Name, Key: row.Key, Version: row.Version, Blobs: row.Blobs,
			}
			page.Manifests = append(page.Manifests, manifest)
		}
		rowCount++
		blobCount += len(row.Blobs)
	}
	return page, nil
}
