package query

import (
	"encoding/binary"
	"maps"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// maxInventoryCount bounds a page of blobs or manifests.
const maxInventoryCount = 1 << 14

// checkPartition accepts a slot that the map lacks, whose fragments a disk may have after a restore.
func (v *View) checkPartition(partition model.PartitionID) error {
	isSlot := partition.IsSlot() && partition < model.GroupID(model.MaxGroupCount).GetSlotPartition(0)
	if !isSlot && !v.PlacementMap.HasPartition(partition) {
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
	if record.ID.IsSlot() && len(record.Owners) > 0 {
		group, _ := record.ID.LocateSlot()
		page.IsGroupAtRisk = v.PlacementMap.IsGroupAtRisk(v.PlacementMap.GetGroup(group))
	}
	if query.IncludeOtherNodes {
		page.OtherNodes = v.PlacementMap.ListOtherNodes(record)
	}
	if query.IncludeDigest {
		page.DigestBefore = v.ReadDigestBefore(query.Partition, query.From)
	}
	limit := min(query.Limit, maxInventoryCount)
	for blob := range v.ScanBlobs(query.Partition, query.From) {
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

// manifestCursorHeaderSize is the size of the bucket ID and the version ID that precede the key in a cursor.
const manifestCursorHeaderSize = 16

func encodeManifestCursor(target indexcmd.ObjectKey, version model.VersionID) []byte {
	cursor := binary.BigEndian.AppendUint64(nil, uint64(target.Bucket))
	return append(binary.BigEndian.AppendUint64(cursor, uint64(version)), target.Key...)
}

// SelectManifestSplits returns up to maxCount cursors that are spread evenly over the sorted rowKeys. Each follows
// all versions of its key, so no key is in two ranges.
func SelectManifestSplits(rowKeys [][]byte, maxCount int) (splits [][]byte) {
	keys := rows.DecodeCurrentKeys(rowKeys)
	count := min(len(keys), maxCount)
	for i := range count {
		splits = append(splits, encodeManifestCursor(keys[i*len(keys)/count], model.LatestVersion))
	}
	return splits
}

// decodeManifestCursor returns zero values for an empty cursor.
func decodeManifestCursor(cursor []byte) (target indexcmd.ObjectKey, version model.VersionID, err error) {
	if len(cursor) == 0 {
		return target, 0, nil
	}
	if len(cursor) < manifestCursorHeaderSize {
		return target, 0, model.Errorf(model.CodeInvalidArgument,
			"the cursor has %d bytes, expected at least %d", len(cursor), manifestCursorHeaderSize)
	}
	target.Bucket = model.BucketID(binary.BigEndian.Uint64(cursor))
	target.Key = string(cursor[manifestCursorHeaderSize:])
	return target, model.VersionID(binary.BigEndian.Uint64(cursor[8:])), nil
}

// manifestPageBuilder collects the rows of one page.
type manifestPageBuilder struct {
	query               *indexquery.ManifestsQuery
	page                indexquery.ManifestPage
	rowCount, blobCount int
}

func (b *manifestPageBuilder) addRow(bucketName string, row *rows.Version) {
	if !row.IsDeleteMarker && !model.IsInternalBucket(bucketName) {
		manifest := indexquery.Manifest{Bucket: bucketName, Key: row.Key, Version: row.Version, Blobs: row.Blobs}
		b.page.Manifests = append(b.page.Manifests, manifest)
		if b.query.IncludeSeals {
			b.page.Seals = append(b.page.Seals, row.Seals)
		}
	}
	b.rowCount++
	b.blobCount += len(row.Blobs)
}

func (b *manifestPageBuilder) isFull() bool {
	return b.rowCount == min(b.query.Limit, maxInventoryCount) || b.blobCount >= maxInventoryCount
}

// readManifests reads up to Limit rows, by bucket, by key, and newest first. A version keeps its position in that
// order when it becomes current or noncurrent. The cursor names the last row that was read.
func (v *View) readManifests(query *indexquery.ManifestsQuery) (*indexquery.ManifestPage, error) {
	if query.Limit <= 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "the limit is %d, expected a positive number", query.Limit)
	}
	after, afterVersion, err := decodeManifestCursor(query.Cursor)
	if err != nil {
		return nil, err
	}
	until, _, err := decodeManifestCursor(query.Until)
	if err != nil {
		return nil, err
	}
	isPastEnd := func(bucket model.BucketID, key string) bool {
		return len(query.Until) > 0 && (bucket > until.Bucket || (bucket == until.Bucket && key > until.Key))
	}
	builder, row := manifestPageBuilder{query: query}, new(rows.Version)
	for _, id := range slices.Sorted(maps.Keys(v.BucketsByID)) {
		name := v.BucketsByID[id].Name
		if id < after.Bucket || isPastEnd(id, "") || builder.isFull() || model.IsInternalBucket(name) {
			continue
		}
		cursor := v.OpenVersionCursor(id, "", true)
		if id == after.Bucket {
			cursor.SeekAfter(after.Key, afterVersion)
		} else {
			cursor.SeekKey("")
		}
		for ; cursor.IsValid() && !isPastEnd(id, cursor.GetKey()); cursor.Advance() {
			cursor.ReadRowInto(row, (*model.Object).DecodeWithoutHeaders)
			builder.addRow(name, row)
			if builder.isFull() {
				builder.page.Next = encodeManifestCursor(indexcmd.ObjectKey{Bucket: id, Key: row.Key}, row.Version)
				break
			}
		}
		cursor.Close()
	}
	return &builder.page, nil
}
