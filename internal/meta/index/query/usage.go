package query

import (
	"maps"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// ListUsage returns the usage of every bucket, sorted by name.
func (v *View) ListUsage() ([]indexquery.BucketUsage, error) {
	if !v.IsUsageComplete {
		return nil, model.Errorf(model.CodeInvalidRequest,
			"the versions from before the upgrade are still being counted: %d so far", v.countVersions())
	}
	usage := make([]indexquery.BucketUsage, 0, len(v.BucketsByName))
	for _, name := range slices.Sorted(maps.Keys(v.BucketsByName)) {
		bucket := v.BucketsByName[name]
		usage = append(usage, indexquery.BucketUsage{
			Name: name, Usage: v.ReadUsage(bucket.ID), Quota: bucket.Quota, HasObjectLock: bucket.Lock.IsEnabled,
		})
	}
	return usage, nil
}

func (v *View) readQuotaUsage(target indexcmd.ObjectKey) (usage indexquery.QuotaUsage, _ error) {
	bucket, err := v.FindBucket(target.Bucket)
	if err != nil {
		return usage, err
	}
	usage.Used = v.ReadUsage(bucket.ID).GetFootprint()
	if bucket.Versioning != model.VersioningEnabled {
		if replaced := v.FindVersion(bucket, target.Key, v.ReadCurrent(target), model.NullVersion); replaced != nil {
			usage.Replaced = replaced.GetFootprint()
		}
	}
	return usage, nil
}

func (v *View) countVersions() (versionCount int64) {
	for id := range v.BucketsByID {
		usage := v.ReadUsage(id)
		versionCount += usage.Objects + usage.NoncurrentVersions + usage.DeleteMarkers
	}
	return versionCount
}
