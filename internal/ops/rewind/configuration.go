package rewind

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// configuration is what an index holds besides its objects.
type configuration struct {
	// buckets lacks those that hold exported versions, which are neither reverted nor deleted.
	buckets    map[string]*model.Bucket
	accessKeys map[string]model.AccessKey
	// settings is keyed by the names that `photostore status` and its commands use.
	settings map[string]any
}

// readConfiguration reads only the named bucket, unless that name is empty.
func readConfiguration(ctx context.Context, index indexread.Index, bucketName string) (*configuration, error) {
	var results [3]indexquery.QueryResult
	for position, query := range []indexquery.Query{{ListBuckets: true}, {ListAccessKeys: true}, {Settings: true}} {
		var err error
		if results[position], _, err = indexread.RunQuery(ctx, index, query); err != nil {
			return nil, err
		}
	}
	settings := results[2].Settings
	read := &configuration{
		buckets: map[string]*model.Bucket{}, accessKeys: map[string]model.AccessKey{},
		settings: map[string]any{
			"repair-delay": settings.RepairDelay, "gc-grace": settings.GCGrace, "upload-expiry": settings.UploadExpiry,
			"collection": settings.CollectionEnabled, "background pause": settings.BackgroundPaused,
			"background cap": settings.BackgroundBytesPerSecond,
		},
	}
	for _, key := range results[1].AccessKeys {
		read.accessKeys[key.ID] = key
	}
	for _, listed := range results[0].Buckets {
		if listed.Creator == model.SalvageCreator || model.IsInternalBucket(listed.Name) ||
			(bucketName != "" && listed.Name != bucketName) {
			continue
		}
		if bucket, err := indexread.FindBucket(ctx, index, listed.Name); err != nil {
			return nil, err
		} else if bucket != nil {
			read.buckets[listed.Name] = bucket
		}
	}
	return read, nil
}

// listKeys returns the sorted keys that either map has.
func listKeys[Key ~string, Value any](a, b map[Key]Value) []Key {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(keys)
	return slices.Compact(keys)
}

func listDifferences(former, live *configuration) []string {
	differences := []string{}
	for _, name := range listKeys(former.buckets, live.buckets) {
		for _, difference := range compareBuckets(former.buckets[name], live.buckets[name]) {
			differences = append(differences, fmt.Sprintf("bucket %s: %s", name, difference))
		}
	}
	for _, id := range listKeys(former.accessKeys, live.accessKeys) {
		formerKey, existed := former.accessKeys[id]
		liveKey, exists := live.accessKeys[id]
		isSameKey := existed && exists && formerKey.CreatedAt == liveKey.CreatedAt
		if existed && !isSameKey {
			differences = append(differences, fmt.Sprintf("access key %s (%q): revoked since", id, formerKey.Name))
		}
		if exists && !isSameKey {
			differences = append(differences, fmt.Sprintf("access key %s (%q): created since", id, liveKey.Name))
		}
		if isSameKey && !reflect.DeepEqual(formerKey, liveKey) {
			differences = append(differences,
				fmt.Sprintf("access key %s (%q): its limits or its role changed since", id, liveKey.Name))
		}
	}
	for _, name := range listKeys(former.settings, live.settings) {
		if before, now := former.settings[name], live.settings[name]; before != now {
			differences = append(differences, fmt.Sprintf("setting %s: was %v, is %v", name, before, now))
		}
	}
	return differences
}

func compareBuckets(former, live *model.Bucket) (differences []string) {
	switch {
	case live == nil:
		return nil // It returns with its settings.
	case former == nil:
		return []string{"created since; it stays, without its objects"}
	case former.Versioning != live.Versioning:
		states := []string{"off", "enabled", "suspended"}
		differences = append(differences,
			fmt.Sprintf("versioning was %s, is %s", states[former.Versioning], states[live.Versioning]))
	}
	if former.Lock != live.Lock {
		differences = append(differences, fmt.Sprintf("Object Lock was %s, is %s", former.Lock, live.Lock))
	}
	if former.Quota != live.Quota {
		differences = append(differences, fmt.Sprintf("quota changed since; it was %d bytes and %d objects (0: none)",
			former.Quota.Bytes, former.Quota.Objects))
	}
	for _, inventory := range former.Inventories {
		if live.FindInventory(inventory.ID) == nil {
			differences = append(differences, fmt.Sprintf("inventory %s removed since", inventory.ID))
		}
	}
	for _, kind := range listKeys(former.Documents, live.Documents) {
		switch before, now := former.Documents[kind], live.Documents[kind]; {
		case bytes.Equal(before, now):
		case len(before) == 0:
			differences = append(differences, fmt.Sprintf("%s added since", kind))
		default:
			differences = append(differences, fmt.Sprintf("%s changed since; it was %q", kind, before))
		}
	}
	return differences
}
