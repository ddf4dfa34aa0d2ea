package query

import (
	"maps"
	"slices"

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
		usage = append(usage, indexquery.BucketUsage{Name: name, Usage: v.ReadUsage(v.BucketsByName[name].ID)})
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
