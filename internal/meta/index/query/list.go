package query

import (
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A page that exceeds smallPageCount is likely to fill, so it is then allocated at its limit.
const smallPageCount = 32

// pageEnd describes the common prefixes of a page and where the page ended.
type pageEnd struct {
	commonPrefixes []string
	isTruncated    bool
	// nextKey and nextID identify the last item of a truncated page. A common prefix has no ID.
	nextKey string
	nextID  uint64
}

// walkPage lists one page from the cursor's position. addEntry takes the entry at the cursor and
// returns its version or upload ID. Each common prefix costs one seek, however many keys it has.
func walkPage(cursor keyCursor, listRange *indexquery.ListRange, addEntry func() uint64) (end pageEnd) {
	limit := min(listRange.Limit, model.MaxListCount)
	var lastKey string
	var lastID uint64
	for itemCount := 0; limit > 0 && cursor.IsValid(); {
		key := cursor.GetKey()
		commonPrefix := findCommonPrefix(key, listRange)
		if commonPrefix == "" || commonPrefix > listRange.After {
			if itemCount == limit || itemCount > 0 && cursor.getReadBytes() >= indexquery.MaxPageBytes {
				end.isTruncated, end.nextKey, end.nextID = true, lastKey, lastID
				break
			}
			itemCount++
			if commonPrefix == "" {
				lastKey, lastID = key, addEntry()
				cursor.Advance()
				continue
			}
			lastKey, lastID = commonPrefix, 0
			end.commonPrefixes = append(end.commonPrefixes, commonPrefix)
		}
		next := rows.ComputePrefixEnd([]byte(commonPrefix))
		if next == nil {
			break
		}
		cursor.SeekKey(string(next))
	}
	return end
}

// findCommonPrefix returns the common prefix under which key is listed, or "" if there is none.
func findCommonPrefix(key string, listRange *indexquery.ListRange) string {
	offset := strings.Index(key[len(listRange.Prefix):], listRange.Delimiter)
	if listRange.Delimiter == "" || offset < 0 {
		return ""
	}
	return key[:len(listRange.Prefix)+offset+len(listRange.Delimiter)]
}

// ListObjects returns one page of objects or versions.
func (v *View) ListObjects(query *indexquery.ListObjectsQuery) (*indexquery.ObjectPage, error) {
	listRange := &query.Range
	bucket, err := v.FindBucket(listRange.Bucket)
	if err != nil {
		return nil, err
	}
	cursor := v.OpenVersionCursor(bucket.ID, listRange.Prefix, query.AllVersions)
	defer cursor.Close()
	afterVersion := query.AfterVersion
	if afterVersion == model.NullVersion {
		// If the null version is gone, its position is unknown, and the key's versions are repeated.
		current := v.ReadCurrent(indexcmd.ObjectKey{Bucket: bucket.ID, Key: listRange.After})
		if row := v.FindVersion(bucket, listRange.After, current, model.NullVersion); row != nil {
			afterVersion = row.Version
		}
	}
	cursor.SeekAfter(listRange.After, afterVersion)
	page := new(indexquery.ObjectPage)
	end := walkPage(cursor, listRange, func() uint64 {
		if len(page.Objects) == smallPageCount {
			page.Objects = slices.Grow(page.Objects, min(listRange.Limit, model.MaxListCount)-smallPageCount)
		}
		object := cursor.readSummary()
		if object.StorageClass != model.ClassStandard {
			skipped := make([]model.StorageClass, len(page.Objects)-len(page.Classes))
			page.Classes = append(append(page.Classes, skipped...), object.StorageClass)
		}
		page.Objects = append(page.Objects, object)
		if query.IncludesOrigins {
			page.Origins = append(page.Origins, object.Origin)
			page.TagReplacementTimes = append(page.TagReplacementTimes, object.TagsReplacedAt)
		}
		if query.IncludesDetails {
			page.Details = append(page.Details, cursor.readDetails())
		}
		return uint64(object.Version)
	})
	page.CommonPrefixes, page.IsTruncated, page.NextKey = end.commonPrefixes, end.isTruncated, end.nextKey
	if query.AllVersions {
		page.NextVersion = model.VersionID(end.nextID)
	}
	if query.AllVersions && bucket.Versioning != model.VersioningOff {
		page.OvertakenUploads = v.listOvertakenUploads(bucket, query, page.Objects)
		page.HasMovedNullVersion = len(page.Objects) > 0 && page.Objects[0].Key == listRange.After &&
			v.HasMovedNullVersion(indexcmd.ObjectKey{Bucket: bucket.ID, Key: listRange.After})
	}
	page.OvertakenUploads = v.AppendEditedUploads(page.OvertakenUploads, func(target indexcmd.ObjectKey) bool {
		return target.Bucket == bucket.ID && slices.ContainsFunc(page.Objects,
			func(listed indexquery.ListedObject) bool { return listed.Key == target.Key })
	})
	return page, nil
}

// listOvertakenUploads returns the backdatable uploads that are older than the newest version of their
// key, for the keys of objects and the key in which the page starts.
func (v *View) listOvertakenUploads(
	bucket *model.Bucket, query *indexquery.ListObjectsQuery, objects []indexquery.ListedObject,
) (uploads []indexcmd.UploadRef) {
	cursor := v.openTableCursor(rows.TableBackdatable, bucket.ID, query.Range.Prefix)
	defer cursor.close()
	addUploads := func(key string) {
		if cursor.IsValid() && cursor.GetKey() < key {
			cursor.SeekKey(key)
		}
		for ; cursor.IsValid() && cursor.GetKey() == key; cursor.Advance() {
			uploads = v.appendIfOvertaken(uploads, bucket, rows.DecodeUploadRef(cursor.iterator.Key()))
		}
	}
	cursor.SeekKey(query.Range.After)
	if query.AfterVersion != 0 {
		addUploads(query.Range.After)
	}
	for index := range objects {
		addUploads(objects[index].Key)
	}
	return uploads
}

// listAllOvertakenUploads returns the uploads that could add a version below a counted one, or replace one.
func (v *View) listAllOvertakenUploads() (uploads []indexcmd.UploadRef) {
	for rowKey := range v.ScanPrefix(rows.TableBackdatable.EncodePrefix()) {
		upload := rows.DecodeUploadRef(rowKey)
		if bucket := v.BucketsByID[upload.Target.Bucket]; bucket != nil && bucket.Versioning != model.VersioningOff {
			uploads = v.appendIfOvertaken(uploads, bucket, upload)
		}
	}
	return v.AppendEditedUploads(uploads, func(indexcmd.ObjectKey) bool { return true })
}

func (v *View) appendIfOvertaken(
	uploads []indexcmd.UploadRef, bucket *model.Bucket, upload indexcmd.UploadRef,
) []indexcmd.UploadRef {
	newest := v.FindVersion(bucket, upload.Target.Key, v.ReadCurrent(upload.Target), model.LatestVersion)
	if id := uint64(upload.ID); newest != nil && uint64(newest.Version) > id {
		return append(uploads, upload)
	}
	return uploads
}

func (v *View) listUploads(query *indexquery.ListUploadsQuery) (*indexquery.UploadPage, error) {
	listRange := &query.Range
	if _, err := v.FindBucket(listRange.Bucket); err != nil {
		return nil, err
	}
	cursor := v.openTableCursor(rows.TableUpload, listRange.Bucket, listRange.Prefix)
	defer cursor.close()
	if query.AfterUpload == 0 {
		cursor.SeekKey(listRange.After + "\x00")
	} else {
		cursor.seekAfterSuffix(listRange.After, uint64(query.AfterUpload))
	}
	page := new(indexquery.UploadPage)
	end := walkPage(&cursor, listRange, func() uint64 {
		row := rows.DecodeRecord[rows.Upload](&v.Reader, cursor.getValue())
		if row == nil {
			return 0
		}
		row.Upload.Attributes = model.Attributes{}
		page.Uploads = append(page.Uploads, row.Upload)
		return uint64(row.Upload.ID)
	})
	page.CommonPrefixes, page.IsTruncated = end.commonPrefixes, end.isTruncated
	page.NextKey, page.NextUpload = end.nextKey, model.UploadID(end.nextID)
	return page, nil
}

func (v *View) listParts(query *indexquery.ListPartsQuery) (*indexquery.PartPage, error) {
	upload, err := v.FindUpload(&v.Reader, query.Upload)
	if err != nil {
		return nil, err
	}
	if upload.Upload.IsInternal {
		return nil, rows.ErrNoSuchUpload
	}
	page := &indexquery.PartPage{Upload: upload.Upload}
	if query.Limit <= 0 {
		return page, nil
	}
	id := query.Upload.ID
	first := min(max(query.AfterNumber, 0), rows.MaxPartNumber) + 1
	for _, value := range v.ScanRange(rows.EncodePartKey(id, first), rows.EncodePartKey(id, rows.MaxPartNumber+2)) {
		if len(page.Parts) == query.Limit {
			page.IsTruncated = true
			break
		}
		part := rows.DecodeRecord[model.Part](&v.Reader, value)
		if !query.IncludeBlobs {
			part.Blobs, part.Seals = nil, nil
		}
		page.Parts = append(page.Parts, *part)
	}
	return page, nil
}
