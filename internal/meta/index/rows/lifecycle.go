package rows

import (
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// HasAge reports whether something from time start is dayCount days old.
// A dayCount of zero selects nothing.
func (h *Header) HasAge(start int64, dayCount int) bool {
	now := h.WallTime
	if h.SingleClock != nil {
		now = h.SingleClock.getReferenceTime(start)
	}
	return dayCount > 0 && h.AgeLimits.limitTime(start, now) >= model.ComputeExpiryTime(start, dayCount)
}

func isUploadSelected(rules []model.LifecycleRule, upload *model.Upload, header *Header) bool {
	return slices.ContainsFunc(rules, func(rule model.LifecycleRule) bool {
		return rule.IsEnabled && strings.HasPrefix(upload.Key, rule.Prefix) &&
			header.HasAge(upload.CreatedAt, rule.AbortUploadDays)
	})
}

// ChangesVersions reports whether rule is enabled and can remove a version or change its class.
func ChangesVersions(rule model.LifecycleRule) bool {
	changesCurrent := rule.ExpirationDays > 0 || rule.ExpirationDate != 0 || len(rule.Transitions) > 0
	return rule.IsEnabled && (changesCurrent || rule.ExpiresDeleteMarkers || rule.NoncurrentDays > 0)
}

// DecodeCurrentKeys returns the object keys of those of rowKeys that are in TableCurrent.
func DecodeCurrentKeys(rowKeys [][]byte) (keys []indexcmd.ObjectKey) {
	for _, rowKey := range rowKeys {
		if len(rowKey) > NumberKeySize && Table(rowKey[0]) == TableCurrent {
			keys = append(keys, DecodeObjectKey(rowKey))
		}
	}
	return keys
}
