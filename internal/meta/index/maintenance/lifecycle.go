package maintenance

import (
	"maps"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

// versionContext is what a rule needs to know about the other versions of a key.
type versionContext struct {
	// newerCount counts the newer versions, and successorTime is the timestamp of the oldest of them.
	newerCount    int
	successorTime int64
	// newerNoncurrentCount counts those of them that are noncurrent and no delete markers.
	newerNoncurrentCount int
	hasOlder             bool
}

func isVersionSelected(
	rule *model.LifecycleRule, object *model.Object, context versionContext, header *rows.Header,
) bool {
	switch {
	case !rule.MatchesObject(object):
		return false
	case context.newerCount > 0:
		// A delete marker takes the place of no retained object.
		retainedCount := context.newerNoncurrentCount
		if object.IsDeleteMarker {
			retainedCount = context.newerCount - 1
		}
		return retainedCount >= rule.NewerNoncurrentVersions &&
			header.HasAge(context.successorTime, rule.NoncurrentDays)
	case object.IsDeleteMarker:
		return !context.hasOlder &&
			(rule.ExpiresDeleteMarkers || header.HasAge(object.ModifiedAt, rule.ExpirationDays))
	}
	return header.HasAge(object.ModifiedAt, rule.ExpirationDays) ||
		(rule.ExpirationDate != 0 && header.WallTime >= rule.ExpirationDate)
}

func isSelectedByAnyRule(
	rules []model.LifecycleRule, object *model.Object, context versionContext, header *rows.Header,
) bool {
	for i := range rules {
		if strings.HasPrefix(object.Key, rules[i].Prefix) && isVersionSelected(&rules[i], object, context, header) {
			return true
		}
	}
	return false
}

// findExpiredAttributes returns ReplacedAt of the newest former attributes of object that have been noncurrent for
// as long as a rule allows, or zero.
func findExpiredAttributes(rules []model.LifecycleRule, object *model.Object, header *rows.Header) int64 {
	if object.History == nil {
		return 0
	}
	for _, former := range slices.Backward(object.History.Former) {
		if slices.ContainsFunc(rules, func(rule model.LifecycleRule) bool {
			return rule.MatchesObject(object) && header.HasAge(former.ReplacedAt, rule.NoncurrentDays)
		}) {
			return former.ReplacedAt
		}
	}
	return 0
}

// findRulePrefix returns the longest prefix of all keys that the bucket's rules can expire.
func findRulePrefix(bucket *model.Bucket) (prefix string, hasRules bool) {
	for _, rule := range bucket.Lifecycle {
		if !rows.ExpiresVersions(rule) {
			continue
		}
		if !hasRules {
			prefix, hasRules = rule.Prefix, true
		}
		for !strings.HasPrefix(rule.Prefix, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return prefix, hasRules
}

// lifecycleScan walks the versions of the buckets that have rules, a bounded number in each step.
type lifecycleScan struct {
	schedule      scanSchedule
	configVersion uint64
	// buckets remain to be scanned. The position is in the first.
	buckets  []model.BucketID
	position lifecyclePosition
	// scannedCount counts the versions that the last step evaluated.
	scannedCount int
}

// lifecyclePosition is the last version that was evaluated.
type lifecyclePosition struct {
	key     string
	version model.VersionID
	// context describes the next version of key. It was gathered from the view at knownIndex on, so
	// an expiry that rests on it is void if the key has changed since.
	context    versionContext
	knownIndex model.LogIndex
	// expiredVersion is the last noncurrent version of key whose expiry was planned, or zero.
	expiredVersion model.VersionID
}

// seekCursor moves cursor to the next version to evaluate. An expiry of an earlier step changes the
// key and so voids context. If it took effect, the key is evaluated again from its newest version.
// Otherwise the key is left to the next scan, so that one with frequent writes cannot stop this one.
func (p *lifecyclePosition) seekCursor(v *query.View, bucket model.BucketID, cursor *query.VersionCursor) {
	switch {
	case p.expiredVersion == 0:
		cursor.SeekAfter(p.key, p.version)
	case v.ReadHistory(indexcmd.ObjectKey{Bucket: bucket, Key: p.key}, p.expiredVersion) == nil:
		cursor.SeekKey(p.key)
		*p = lifecyclePosition{}
	default:
		cursor.SeekAfter(p.key, model.LatestVersion)
	}
}

// chooseStart makes the first scan of a term begin at an arbitrary key. The position is not stored,
// so if every term began at the first key, a scan that outlasts the terms would never reach the last.
// rowKeys are a sample of all keys, and the log index selects one.
func (s *lifecycleScan) chooseStart(v *query.View, rowKeys [][]byte) {
	var starts []indexcmd.ObjectKey
	for _, rowKey := range rowKeys {
		if len(rowKey) > rows.NumberKeySize && rows.Table(rowKey[0]) == rows.TableCurrent {
			start := rows.DecodeObjectKey(rowKey)
			if bucket := v.BucketsByID[start.Bucket]; bucket != nil &&
				slices.ContainsFunc(bucket.Lifecycle, rows.ExpiresVersions) {
				starts = append(starts, start)
			}
		}
	}
	if len(starts) == 0 {
		return
	}
	start := starts[uint64(v.Position.Index)%uint64(len(starts))]
	// configVersion stays zero, so a whole scan follows this partial one without a pause.
	buckets := slices.Sorted(maps.Keys(v.BucketsByID))
	s.buckets = slices.DeleteFunc(buckets, func(id model.BucketID) bool { return id < start.Bucket })
	s.position = lifecyclePosition{key: start.Key, version: model.LatestVersion}
}

func (s *lifecycleScan) planStep(v *query.View, elapsed time.Duration) (steps []*indexcmd.Maintenance) {
	if !s.schedule.isRunning && s.configVersion != v.ConfigVersion {
		s.schedule.startTime = elapsed
	}
	s.schedule.runStep(v, elapsed, func() bool {
		if len(s.buckets) == 0 {
			s.configVersion, s.buckets = v.ConfigVersion, slices.Sorted(maps.Keys(v.BucketsByID))
		}
		for len(s.buckets) > 0 {
			if bucket := v.BucketsByID[s.buckets[0]]; bucket != nil && !s.scanBucket(v, bucket, &steps) {
				return false
			}
			s.buckets, s.position = s.buckets[1:], lifecyclePosition{}
		}
		return true
	})
	return steps
}

// scanBucket evaluates versions until the bucket ends, the step has read enough or steps is full.
func (s *lifecycleScan) scanBucket(
	v *query.View, bucket *model.Bucket, steps *[]*indexcmd.Maintenance,
) (isFinished bool) {
	prefix, hasRules := findRulePrefix(bucket)
	if !hasRules {
		return true
	}
	cursor := v.OpenVersionCursor(bucket.ID, prefix, true)
	defer cursor.Close()
	position := &s.position
	position.seekCursor(v, bucket.ID, cursor)
	for ; cursor.IsValid(); s.scannedCount++ {
		if s.scannedCount >= VersionsPerScanStep || len(*steps) >= ExpiriesPerStep {
			return false
		}
		row := cursor.ReadRow()
		if row.Key != position.key {
			*position = lifecyclePosition{key: row.Key, knownIndex: v.Position.Index}
		}
		cursor.Advance()
		context := position.context
		context.hasOlder = cursor.IsValid() && cursor.GetKey() == row.Key
		target := indexcmd.ObjectKey{Bucket: bucket.ID, Key: row.Key}
		if isSelectedByAnyRule(bucket.Lifecycle, &row.Object, context, &v.Header) {
			expiry := &indexcmd.ExpireVersion{Target: target, KnownIndex: position.knownIndex}
			if !row.IsCurrent {
				expiry.Version, position.expiredVersion = row.Version, row.Version
			}
			*steps = append(*steps, &indexcmd.Maintenance{ExpireVersion: expiry})
		} else if until := findExpiredAttributes(bucket.Lifecycle, &row.Object, &v.Header); until != 0 {
			expiry := &indexcmd.ExpireAttributes{Target: target, Version: row.Version, ReplacedUntil: until}
			*steps = append(*steps, &indexcmd.Maintenance{ExpireAttributes: expiry})
		}
		position.version = row.Version
		if context.newerCount > 0 && !row.IsDeleteMarker {
			position.context.newerNoncurrentCount++
		}
		position.context.newerCount, position.context.successorTime = context.newerCount+1, row.ModifiedAt
	}
	return true
}
