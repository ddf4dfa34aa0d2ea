package apply

import (
	"maps"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// upgradeFormat raises the cluster's format. Repeating it changes nothing.
func (t *Transaction) upgradeFormat(format model.Format) error {
	if format > model.NewestFormat {
		return model.Errorf(model.CodeInvalidArgument,
			"the format is %d, expected at most %d", format, model.NewestFormat)
	}
	if t.Format < model.Format2 && format >= model.Format2 {
		t.RecentChangesStart, t.ChangePeriodStart = t.batch.index, t.batch.index
		t.IsUsageComplete = len(t.BucketsByID) == 0
		t.disableUnfilteredRules()
	}
	if t.Format < model.Format4 && format >= model.Format4 && len(t.RestorePoints) > 0 {
		t.Settings.RestoreEndedAt = max(t.batch.time, t.LeaderTime) // The earlier formats do not record it.
	}
	if t.Format < model.Format4 && format >= model.Format4 {
		t.recordUntrackedErasures()
	}
	// The first entry has no stamp, and its time is that of one member.
	if isInitialized := t.batch.clientTime != 0; t.Format < model.Format5 && format >= model.Format5 && isInitialized {
		t.startClusterTime()
		t.startChangeLog()
	}
	t.Format = max(t.Format, format)
	return nil
}

// recordUntrackedErasures tells the proof of deletion what the formats before model.Format4 have not recorded.
func (t *Transaction) recordUntrackedErasures() {
	if t.PlacementMap == nil || t.PlacementMap.GetMaxNodeID() == 0 {
		return // No disk has ever had a blob.
	}
	t.Settings.Format4UpgradedAt, t.Settings.Format4Generation = max(t.batch.time, t.LeaderTime), t.Generation+1
	// A tombstone does not show whether its node was replaced, or forgotten by the operator.
	if len(slices.Collect(t.PlacementMap.Nodes())) < int(t.PlacementMap.GetMaxNodeID()) {
		t.Settings.LastReplacedDisk = "unknown"
	}
}

// disableUnfilteredRules disables the lifecycle rules that release 0.1.0 accepted without Filter or
// Prefix and that expire versions. Their authors may not have meant the whole bucket, and an expiry
// cannot be undone.
func (t *Transaction) disableUnfilteredRules() {
	for _, id := range slices.Sorted(maps.Keys(t.BucketsByID)) {
		if bucket, ruleIDs := copyWithoutUnfilteredRules(t.BucketsByID[id]); len(ruleIDs) > 0 {
			t.storeBucket(bucket)
		}
	}
}

// ListUnfilteredRules returns, by bucket name, the IDs of the rules that the upgrade to model.Format2 disables.
func ListUnfilteredRules(state *rows.State) map[string][]string {
	ruleIDsByBucket := map[string][]string{}
	for name, bucket := range state.BucketsByName {
		if _, ruleIDs := copyWithoutUnfilteredRules(bucket); len(ruleIDs) > 0 {
			ruleIDsByBucket[name] = ruleIDs
		}
	}
	return ruleIDsByBucket
}

// copyWithoutUnfilteredRules returns a copy of bucket in which the rules with ruleIDs are disabled.
//
// Only the document distinguishes a missing filter from an empty one. Release 0.1.0 wrote it with
// encoding/xml: the rules are in order, and the text of an element contains no "<".
func copyWithoutUnfilteredRules(bucket *model.Bucket) (_ *model.Bucket, ruleIDs []string) {
	elements := strings.SplitAfter(string(bucket.Documents[model.DocumentLifecycle]), "</Rule>")
	edited := *bucket
	edited.Lifecycle, edited.Documents = slices.Clone(bucket.Lifecycle), maps.Clone(bucket.Documents)
	for position, element := range elements[:min(len(elements)-1, len(bucket.Lifecycle))] {
		rule := &edited.Lifecycle[position]
		hasFilter := strings.Contains(element, "<Filter>") || strings.Contains(element, "<Prefix>")
		if !hasFilter && rows.ChangesVersions(*rule) {
			rule.IsEnabled = false
			elements[position] = strings.Replace(element, "<Status>Enabled<", "<Status>Disabled<", 1)
			ruleIDs = append(ruleIDs, rule.ID)
		}
	}
	if len(ruleIDs) > 0 {
		edited.Documents[model.DocumentLifecycle] = []byte(strings.Join(elements, ""))
	}
	return &edited, ruleIDs
}
