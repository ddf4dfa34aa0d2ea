package rows

import (
	"slices"
	"strings"

	"photostore/internal/cluster/model"
)

// HasAge reports whether something from time start is dayCount days old at time now.
// A dayCount of zero selects nothing.
func HasAge(start int64, dayCount int, now int64) bool {
	return dayCount > 0 && now >= model.ComputeExpiryTime(start, dayCount)
}

func isUploadSelected(rules []model.LifecycleRule, upload *model.Upload, now int64) bool {
	return slices.ContainsFunc(rules, func(rule model.LifecycleRule) bool {
		return rule.IsEnabled && strings.HasPrefix(upload.Key, rule.Prefix) &&
			HasAge(upload.CreatedAt, rule.AbortUploadDays, now)
	})
}

// ExpiresVersions reports whether rule is enabled and can remove a version.
func ExpiresVersions(rule model.LifecycleRule) bool {
	expiresCurrent := rule.ExpirationDays > 0 || rule.ExpirationDate != 0
	return rule.IsEnabled && (expiresCurrent || rule.ExpiresDeleteMarkers || rule.NoncurrentDays > 0)
}
