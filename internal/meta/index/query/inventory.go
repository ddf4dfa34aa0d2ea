package query

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// maxInventoryCount bounds a page of blobs or manifests.
const maxInventoryCount = 1 << 14

func (v *View) checkPartition(partition model.PartitionID) error {
	if !v.PlacementMap.HasPartition(partition) {
		return model.Errorf(model.CodeInvalidArgument, "the partition is %d, expected less than %d",
			partition, v.PlacementMap.GetPartitionCount())
	}
	return nil
}

func (v *View) readPartition(query *indexquery.PartitionQuery) (*indexquery.PartitionPage, error) {
	if err := v.checkPartition(query.Partition); err != nil {
		return nil, err
	}
	record := v.PlacementMap.GetPartition(query.Partition)
	page := &indexquery.PartitionPage{Record: *record}
	page.Holders, _ = v.PlacementMap.AppendReadOrder(nil, record)
	if query.IncludeOtherNodes {
		page.OtherNodes = v.PlacementMap.ListOtherNodes(record)
	}
	if query.IncludeDigest {
		page.DigestBefore = v.ReadDigestBefore(query.Partition, query.From)
	}
	limit := min(query.Limit, maxInventoryCount)
	end := rows.ComputePrefixEnd(rows.EncodeBlobPrefix(query.Partition))
	for key, value := range v.ScanRange(rows.EncodeBlobKey(query.Partition, query.From), end) {
		blob := v.DecodeBlob(key, value)
		if len(page.Blobs) >= limit {
			page.Next = new(blob.ID)
			break
		}
		page.Blobs = append(page.Blobs, blob)
	}
	return page, nil
}

// readDeletions returns blobs by partition, and by ID within a partition.
func (v *View) readDeletions(query *indexquery.DeletionsQuery) (*indexquery.DeletionPage, error) {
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
	prefix := rows.TableDeletion.EncodeNumber(uint64(query.Generation))
	iterator := v.OpenIterator(prefix, rows.ComputePrefixEnd(prefix))
	if iterator == nil {
		return page, nil
	}
	defer v.CloseIterator(iterator)
	if query.After != nil {
		last := rows.EncodeDeletionKey(query.Generation, v.LocateBlob(*query.After), *query.After)
		prefix = rows.ComputeSuccessor(last)
	}
	for isValid := iterator.SeekGE(prefix); isValid; {
		id := rows.DecodeBlobID(iterator.Key())
		position, isSelected := slices.BinarySearch(query.Partitions, v.LocateBlob(id))
		switch {
		case position == len(query.Partitions):
			return page, nil
		case !isSelected:
			next := rows.EncodeDeletionKey(query.Generation, query.Partitions[position], model.BlobID{})
			isValid = iterator.SeekGE(next)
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
func (v *View) readManifests(query *indexquery.ManifestsQuery) (*indexquery.ManifestPage, error) {
	if query.Limit <= 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "the limit is %d, expected a positive number", query.Limit)
	}
	page := new(indexquery.ManifestPage)
	rowCount, blobCount := 0, 0
	for key, value := range v.ScanVersions(query.Cursor) {
		if rowCount == min(query.Limit, maxInventoryCount) || blobCount >= maxInventoryCount {
			page.Next = slices.Clone(key)
			break
		}
		target := rows.DecodeObjectKey(key)
		row := v.DecodeVersion(target.Key, value, rows.Table(key[0]))
		if name := v.BucketsByID[target.Bucket].Name; !row.IsDeleteMarker && !model.IsInternalBucket(name) {
			manifest := indexquery.Manifest{
				Bucket: name, Key: row.Key, Version: row.Version, Blobs: row.Blobs,
			}
			page.Manifests = append(page.Manifests, manifest)
			if query.IncludeSeals {
				page.Seals = append(page.Seals, row.Seals)
			}
		}
		rowCount++
		blobCount += len(row.Blobs)
	}
	return page, nil
}
