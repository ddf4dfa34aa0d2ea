package index

import (
	"cmp"
	"slices"
	"strings"

	"photostore/internal/model"
	"photostore/internal/wire"
)

// listEntry is a row of a listing, or a common prefix if it has no value.
type listEntry[Value any] struct {
	key   string
	value *Value
}

// scanListing returns up to one more entry than the limit from one table. decode returns a nil
// value for a row that is not listed.
func scanListing[Value any](
	v *view, selection wire.ListRange, encodePrefix func(string) []byte, decode func(key, value []byte) (string, *Value),
) (entries []listEntry[Value]) {
	for start := encodePrefix(selection.After); start != nil && len(entries) <= selection.Limit; {
		from := start
		start = nil
		v.scanRows(encodePrefix(selection.Prefix), from, func(rowKey, rowValue []byte) bool {
			key, value := decode(rowKey, rowValue)
			if value == nil {
				return true
			}
			if index := strings.Index(key[len(selection.Prefix):], selection.Delimiter); selection.Delimiter != "" && index >= 0 {
				common := key[:len(selection.Prefix)+index+len(selection.Delimiter)]
				if common > selection.After {
					entries = append(entries, listEntry[Value]{key: common})
				}
				start = computeSuccessor(encodePrefix(common))
				return false
			}
			entries = append(entries, listEntry[Value]{key, value})
			return len(entries) <= selection.Limit
		})
	}
	return entries
}

func (v *view) listObjects(query *wire.ListObjectsQuery) *wire.ObjectPage {
	selection := query.Range
	afterVersion := query.AfterVersion
	if afterVersion == model.NullVersion {
		if object, _ := v.findVersion(wire.ObjectKey{Bucket: selection.Bucket, Key: selection.After}, afterVersion); object != nil {
			afterVersion = object.Version
		}
	}
	summarize := func(key string, value []byte, isLatest bool) (string, *wire.ListedObject) {
		var o model.Object
		checkStorage(o.DecodeSummary(key, value))
		if key == selection.After && o.Version >= afterVersion {
			return key, nil
		}
		return key, &wire.ListedObject{
			Key: key, Version: o.Version, IsNullVersion: o.IsNullVersion, IsDeleteMarker: o.IsDeleteMarker, IsLatest: isLatest,
			ModifiedAt: o.ModifiedAt, Size: o.Size, MD5: o.MD5, PartCount: o.PartCount,
		}
	}
	entries := scanListing(v, selection,
		func(prefix string) []byte { return newObjectKey(wire.ObjectKey{Bucket: selection.Bucket, Key: prefix}) },
		func(key, value []byte) (string, *wire.ListedObject) { return summarize(string(key[9:]), value, true) })
	if query.AllVersions {
		entries = append(entries, scanListing(v, selection,
			func(prefix string) []byte { return newEscapedPrefix(tableVersion, selection.Bucket, prefix) },
			func(key, value []byte) (string, *wire.ListedObject) {
				target := parseGroupKey(key)
				latest, _ := v.findVersion(target, model.LatestVersion)
				return summarize(target.Key, value, uint64(latest.Version) == ^getLastNumber(key))
			})...)
		slices.SortStableFunc(entries, func(a, b listEntry[wire.ListedObject]) int { return cmp.Compare(a.key, b.key) })
		entries = slices.Compact(entries)
	}
	page := &wire.ObjectPage{IsTruncated: selection.Limit > 0 && len(entries) > selection.Limit}
	for _, entry := range entries[:min(len(entries), selection.Limit)] {
		page.NextKey, page.NextVersion = entry.key, 0
		if entry.value == nil {
			page.CommonPrefixes = append(page.CommonPrefixes, entry.key)
			continue
		}
		page.Objects = append(page.Objects, *entry.value)
		if query.AllVersions {
			page.NextVersion = entry.value.Version
		}
	}
	return page
}

func (v *view) listUploads(query *wire.ListUploadsQuery) *wire.UploadPage {
	selection := query.Range
	entries := scanListing(v, selection,
		func(prefix string) []byte { return newEscapedPrefix(tableUpload, selection.Bucket, prefix) },
		func(_, value []byte) (string, *model.Upload) {
			upload := &decodeRow[uploadRow](value).Upload
			if upload.IsInternal || upload.Completed != nil || upload.Key == selection.After && (query.AfterUpload == 0 || upload.ID <= query.AfterUpload) {
				return upload.Key, nil
			}
			return upload.Key, upload
		})
	page := &wire.UploadPage{IsTruncated: selection.Limit > 0 && len(entries) > selection.Limit}
	for _, entry := range entries[:min(len(entries), selection.Limit)] {
		page.NextKey, page.NextUpload = entry.key, 0
		if entry.value == nil {
			page.CommonPrefixes = append(page.CommonPrefixes, entry.key)
			continue
		}
		page.Uploads, page.NextUpload = append(page.Uploads, *entry.value), entry.value.ID
	}
	return page
}
