package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"photostore/internal/model"
	"photostore/internal/wire"
)

// Read answers the queries from one view.
func (x *Index) Read(queries []wire.Query) (results []wire.QueryResult, state wire.State, err error) {
	results = make([]wire.QueryResult, len(queries))
	err = x.withView(func(v *view) {
		state = v.getState()
		for index := range queries {
			results[index].Error = v.answerQuery(&queries[index], &results[index])
		}
	})
	return results, state, err
}

func (v *view) answerQuery(query *wire.Query, result *wire.QueryResult) (err *model.Error) {
	switch {
	case v.Cluster == 0:
		err = model.Errorf(model.CodeUnavailable, "the cluster has not been created")
	case query.Resolve != nil:
		resolve := query.Resolve
		bucket := v.bucketIDs[resolve.Bucket]
		if bucket != 0 && resolve.Key != "" {
			result.Object, _ = v.findVersion(wire.ObjectKey{Bucket: bucket, Key: resolve.Key}, resolve.Version)
		}
		if resolve.IncludeConfig {
			result.Bucket, result.AccessKey = v.buckets[bucket], v.accessKeys[resolve.AccessKeyID]
		}
	case query.ListObjects != nil:
		if _, err = v.getBucket(query.ListObjects.Range.Bucket); err == nil {
			result.Objects = v.listObjects(query.ListObjects)
		}
	case query.ListUploads != nil:
		if _, err = v.getBucket(query.ListUploads.Range.Bucket); err == nil {
			result.Uploads = v.listUploads(query.ListUploads)
		}
	case query.ListParts != nil:
		result.Parts, err = v.listParts(query.ListParts)
	case query.ListBuckets:
		for _, name := range slices.Sorted(maps.Keys(v.bucketIDs)) {
			result.Buckets = append(result.Buckets, *v.buckets[v.bucketIDs[name]])
		}
	case query.ListAccessKeys:
		for _, id := range slices.Sorted(maps.Keys(v.accessKeys)) {
			key := *v.accessKeys[id]
			key.Secret = ""
			result.AccessKeys = append(result.AccessKeys, key)
		}
	case query.Settings:
		result.Settings = &v.Settings
	case query.MapSince != nil:
		result.Map = v.placement.DeltaSince(*query.MapSince)
	case query.Partition != nil && v.placement.HasPartition(query.Partition.Partition):
		result.Partition = v.readPartition(query.Partition)
	case query.Deletions != nil:
		result.Deletions = v.readDeletions(query.Deletions)
	case query.Manifests != nil:
		result.Manifests = v.readManifests(query.Manifests)
	default:
		err = model.Errorf(model.CodeInvalidRequest, "the query has no field that this version accepts")
	}
	return err
}

func (v *view) listParts(query *wire.ListPartsQuery) (*wire.PartPage, *model.Error) {
	row := decodeRow[uploadRow](v.getRow(newUploadKey(query.Upload)))
	if row == nil || row.Upload.IsInternal {
		return nil, newNoSuchUpload()
	}
	page, id := &wire.PartPage{Upload: row.Upload}, uint64(query.Upload.ID)
	v.scanRows(newKey(tablePart, id), newKey(tablePart, id, uint64(query.AfterNumber)+1), func(_, value []byte) bool {
		if page.IsTruncated = len(page.Parts) >= query.Limit; !page.IsTruncated {
			part := decodeRow[model.Part](value)
			part.Blobs = nil
			page.Parts = append(page.Parts, *part)
		}
		return !page.IsTruncated
	})
	return page, nil
}

func (v *view) readPartition(query *wire.PartitionQuery) *wire.PartitionPage {
	page := &wire.PartitionPage{Record: *v.placement.GetPartition(query.Partition)}
	page.Holders, _ = v.placement.AppendReadOrder(nil, &page.Record)
	if query.IncludeDigest {
		page.DigestBefore = v.getDigest(query.Partition)
	}
	v.scanRows(newKey(tableBlob, uint64(query.Partition)), newBlobKey(query.Partition, query.From), func(_, value []byte) bool {
		blob := decodeRow[model.BlobRef](value)
		if len(page.Blobs) < query.Limit {
			page.Blobs = append(page.Blobs, *blob)
		} else if page.Next == nil {
			page.Next = &blob.ID
		}
		if query.IncludeDigest {
			page.DigestBefore.Remove(blob.ID, blob.Size)
		}
		return query.IncludeDigest || page.Next == nil
	})
	return page
}

func (v *view) readDeletions(query *wire.DeletionsQuery) *wire.DeletionPage {
	page := &wire.DeletionPage{IsExpired: query.Generation+deletionLogGenerations < v.Generation}
	prefix := newKey(tableDeletion, uint64(query.Generation))
	if !v.hasRows(prefix) {
		return page
	}
	var start []byte
	if query.After != nil {
		start = slices.Concat(newKey(tableDeletion, uint64(query.Generation), uint64(query.After.Partition(v.Map.PartitionCount))), query.After[:], []byte{0})
	}
	for _, partition := range query.Partitions {
		v.scanRows(newKey(tableDeletion, uint64(query.Generation), uint64(partition)), start, func(key, _ []byte) bool {
			if page.IsTruncated = len(page.Blobs) >= query.Limit; !page.IsTruncated {
				page.Blobs = append(page.Blobs, getLastBlobID(key))
			}
			return !page.IsTruncated
		})
	}
	return page
}

func (v *view) readManifests(query *wire.ManifestsQuery) *wire.ManifestPage {
	page := &wire.ManifestPage{}
	for _, table := range []byte{tableObject, tableVersion} {
		v.scanRows(newKey(table), query.Cursor, func(key, value []byte) bool {
			if len(page.Manifests) >= cmp.Or(query.Limit, model.MaxListCount) {
				if page.Next == nil {
					page.Next = bytes.Clone(key)
				}
				return false
			}
			name := string(key[9:])
			if table == tableVersion {
				name = parseGroupKey(key).Key
			}
			if object := decodeManifest(name, value); !object.IsDeleteMarker {
				bucket := v.buckets[model.BucketID(binary.BigEndian.Uint64(key[1:]))]
				page.Manifests = append(page.Manifests, wire.Manifest{Bucket: bucket.Name, Key: name, Version: object.Version, Blobs: object.Blobs})
			}
			return true
		})
	}
	return page
}
