// Package query answers the queries of package indexquery from one view of the index.
package query

import (
	"maps"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// MaxDocumentBytesPerRead keeps the buckets in a response far below the largest message.
const MaxDocumentBytesPerRead = 16 << 20

// View is the index as of one applied position. It is not safe for concurrent use.
type View struct {
	*rows.State
	rows.Reader
	// documentBytes sums the documents of the buckets that lookups have returned.
	documentBytes int
}

// Answer fills result, except for the object of a lookup, which the caller reads through its caches.
func (v *View) Answer(query *indexquery.Query, result *indexquery.QueryResult) (err error) {
	switch {
	case v.Cluster == 0:
		err = model.Errorf(model.CodeUnavailable, "the cluster is not initialized")
	case query.Resolve != nil:
		if err = v.checkOpen(query); err == nil {
			err = v.resolveConfig(query.Resolve, result)
		}
	case query.ListObjects != nil:
		result.Objects, err = v.ListObjects(query.ListObjects)
	case query.ListUploads != nil:
		result.Uploads, err = v.listUploads(query.ListUploads)
	case query.ListParts != nil:
		result.Parts, err = v.listParts(query.ListParts)
	case query.ListBuckets:
		result.Buckets = v.listBuckets(query.BucketRange)
	case query.BucketUsage:
		result.BucketUsage, err = v.ListUsage()
		result.OvertakenUploads = v.listAllOvertakenUploads()
		result.BucketUsage = slices.DeleteFunc(result.BucketUsage,
			func(usage indexquery.BucketUsage) bool { return model.IsInternalBucket(usage.Name) })
	case query.QuotaUsage != nil:
		result.QuotaUsage, err = v.readQuotaUsage(*query.QuotaUsage)
	case query.ListAccessKeys:
		result.AccessKeys = copySortedValues(v.AccessKeys)
		for i := range result.AccessKeys {
			result.AccessKeys[i].Secret = ""
		}
	case query.UnlinkedBlobs != nil:
		result.UnlinkedBlobs, err = v.readUnlinkedBlobs(query.UnlinkedBlobs)
	case query.Restores:
		result.Restores = &indexquery.RestoreHistory{Points: v.RestorePoints}
	case query.OldestCompletion:
		result.OldestCompletion, result.OldestChange = v.findOldestCompletion(), v.findOldestChange()
	case query.Changes != nil:
		result.Changes, err = v.readChanges(query.Changes)
	case query.Clock:
		result.Clock, result.RetentionClock = &v.ClusterClock, v.GetRetentionClock()
	case query.BucketLoss != 0:
		result.BucketLossTime = v.ReadBucketLossTime(query.BucketLoss)
	case query.RewindChanges != nil:
		for _, key := range query.RewindChanges.Keys {
			isChanged := v.HasRewindChange(query.RewindChanges.Target, query.RewindChanges.Bucket, key)
			result.RewindChanges = append(result.RewindChanges, isChanged)
		}
	case query.LastID:
		result.LastID = v.LastID
	case len(query.RemovedDeletes) > 0:
		for _, target := range query.RemovedDeletes {
			result.RemovedDeleteTimes = append(result.RemovedDeleteTimes, v.ReadRemovedDeleteTime(target))
		}
	case query.GenerationLog:
		result.OldestPutAt, result.RecoveryReleases = v.findOldestPut(), v.RecoveryChain.Releases
		result.StaleLabels, _ = v.DescribeStaleLabels()
		for _, end := range rows.LoadRecords[indexquery.GenerationEnd](&v.Reader, rows.TableGenerationLog) {
			result.GenerationLog = append(result.GenerationLog, *end)
		}
	case query.DataKeys:
		result.DataKeys = v.DataKeys.Keys
	case query.Settings:
		result.Settings, result.SealedTagReleaseTimes = &v.Settings, v.SealedTagReleaseTimes
	case query.MapSince != nil:
		result.Map = v.PlacementMap.DeltaSince(*query.MapSince)
	case query.Partition != nil:
		result.Partition, err = v.readPartition(query.Partition)
	case len(query.Stripes) > 0:
		result.Stripes, result.FirstLiveShards, err = v.readStripes(query.Stripes)
	case query.Coding != nil:
		result.Coding = v.readCodingQueue(query.Coding)
	case query.Deletions != nil:
		result.Deletions, err = v.readDeletions(query.Deletions)
	case query.Manifests != nil:
		result.Manifests, err = v.readManifests(query.Manifests)
	default:
		err = model.Errorf(model.CodeInvalidRequest, "the query has no operation")
	}
	return err
}

// resolveConfig answers a lookup except for its object.
func (v *View) resolveConfig(query *indexquery.ResolveQuery, result *indexquery.QueryResult) error {
	bucket := v.BucketsByName[query.Bucket]
	if query.IncludeConfig {
		result.Bucket, result.AccessKey = bucket, v.AccessKeys[query.AccessKeyID]
	}
	if result.Bucket != nil {
		for _, document := range bucket.Documents {
			v.documentBytes += len(document)
		}
		if v.documentBytes > MaxDocumentBytesPerRead {
			return model.Errorf(model.CodeOverloaded, "the bucket settings of one batch of lookups exceed %d bytes",
				MaxDocumentBytesPerRead)
		}
	}
	return nil
}

// copySortedValues returns copies of the records in the order of their names.
func copySortedValues[Record any](records map[string]*Record) (sorted []Record) {
	for _, name := range slices.Sorted(maps.Keys(records)) {
		sorted = append(sorted, *records[name])
	}
	return sorted
}

var errClosedToClients = model.Errorf(model.CodeUnavailable,
	"the index was restored, and the cluster is closed to clients until an operator runs `photostore open`")

// checkOpen refuses a gateway's lookup in a closed cluster. A gateway caches no access key or bucket
// of a closed cluster, so it asks for them in every request.
func (v *View) checkOpen(query *indexquery.Query) error {
	settings := &v.Settings
	if !settings.IsClosed || query.IgnoresClosure || !query.Resolve.IncludeConfig ||
		(settings.AdmittedAccessKey != "" && query.Resolve.AccessKeyID == settings.AdmittedAccessKey) {
		return nil
	}
	return errClosedToClients
}

func (v *View) findOldestPut() (oldest int64) {
	for _, value := range v.ScanPrefix(rows.TableUnlistedUpload.EncodePrefix()) {
		upload := rows.DecodeRecord[rows.Upload](&v.Reader, value).Upload
		if upload.IsInternal && (oldest == 0 || upload.CreatedAt < oldest) {
			oldest = upload.CreatedAt
		}
	}
	return oldest
}
