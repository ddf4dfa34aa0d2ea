package lifecycle

import (
	"net/http"
	"net/url"
	"time"

	"photostore/internal/cluster/model"
)

// FormatExpiration returns the x-amz-expiration header of a current version, or "" if no rule expires it.
func FormatExpiration(rules []model.LifecycleRule, object *model.Object) string {
	var earliestTime int64
	var ruleID string
	for index := range rules {
		rule := &rules[index]
		expiryTime := rule.ComputeObjectExpiry(object)
		if expiryTime != 0 && (earliestTime == 0 || expiryTime < earliestTime) && rule.MatchesObject(object) {
			earliestTime, ruleID = expiryTime, rule.ID
		}
	}
	if earliestTime == 0 {
		return ""
	}
	date := time.UnixMilli(earliestTime).UTC().Format(http.TimeFormat)
	return `expiry-date="` + date + `", rule-id="` + url.PathEscape(ruleID) + `"`
}
