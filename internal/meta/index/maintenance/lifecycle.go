package maintenance

import (
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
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
	case context.newerCount > 0 && header.GetRetentionClock().IsLocked(object.Lock):
		return false // The index would refuse the expiry, and the scan would then skip the key's older versions.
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

// selectClass returns the highest class to which a rule has to move object now, or the class that it has.
func selectClass(
	rules []model.LifecycleRule, object *model.Object, context versionContext, header *rows.Header,
) model.StorageClass {
	class := object.StorageClass
	for i := range rules {
		rule := &rules[i]
		for _, transition := range rule.Transitions {
			hasSize := object.Size >= model.MinTransitionSize || rule.SizeGreaterThan != nil || rule.SizeLessThan != nil
			if transition.Class > class && hasSize && !object.IsDeleteMarker && rule.MatchesObject(object) &&
				isTransitionDue(transition, object, context, header) {
				class = transition.Class
			}
		}
	}
	return class
}

func isTransitionDue(
	transition model.Transition, object *model.Object, context versionContext, header *rows.Header,
) bool {
	start := object.ModifiedAt
	if transition.IsNoncurrent {
		start = context.successorTime
	}
	return transition.IsNoncurrent == (context.newerCount > 0) && header.WallTime >= transition.Date &&
		context.newerNoncurrentCount >= transition.NewerNoncurrentVersions &&
		(transition.Days == 0 || header.HasAge(start, transition.Days))
}

// planEdits returns the steps for a version that does not expire.
func planEdits(
	bucket *model.Bucket, object *model.Object, context versionContext, knownIndex model.LogIndex, header *rows.Header,
) (steps []*indexcmd.Maintenance) {
	target := indexcmd.ObjectKey{Bucket: bucket.ID, Key: object.Key}
	if until := findExpiredAttributes(bucket.Lifecycle, object, header); until != 0 {
		expiry := &indexcmd.ExpireAttributes{Target: target, Version: object.Version, ReplacedUntil: until}
		steps = append(steps, &indexcmd.Maintenance{ExpireAttributes: expiry})
	}
	class := selectClass(bucket.Lifecycle, object, context, header)
	if class != object.StorageClass && !header.Settings.IndexFull {
		steps = append(steps, &indexcmd.Maintenance{TransitionVersion: &indexcmd.TransitionVersion{
			Target: target, Version: object.Version, Class: class, KnownIndex: knownIndex,
		}})
	}
	return steps
}

// findRulePrefix returns the longest prefix of all keys that the bucket's rules can change.
func findRulePrefix(bucket *model.Bucket) (prefix string, hasRules bool) {
	for _, rule := range bucket.Lifecycle {
		if !rows.ChangesVersions(rule) {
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
