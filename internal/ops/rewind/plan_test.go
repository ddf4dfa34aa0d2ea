package rewind

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// parseHistory reads versions such as "7 5n=2", newest first. A number is the version's ID, and after "=" that of its
// upload. The letters mean: marker, null version, public, tagged, other headers, and changed in the run.
func parseHistory(text string) (parsed history) {
	for word := range strings.FieldsSeq(text) {
		version := indexquery.ListedObject{
			Key: "key", IsDeleteMarker: strings.Contains(word, "m"), IsNullVersion: strings.Contains(word, "n"),
			Details: &indexquery.VersionDetails{Attributes: model.Attributes{IsPublic: strings.Contains(word, "p")}},
		}
		_, _ = fmt.Sscanf(strings.Trim(word, "mnpthc"), "%d", &version.Version)
		version.Details.FirstVersion = version.Version
		if _, upload, isCopy := strings.Cut(word, "="); isCopy {
			_, _ = fmt.Sscanf(upload, "%d", &version.Details.FirstVersion)
		}
		if strings.Contains(word, "t") {
			version.Details.Attributes.Tags = []model.Pair{{Name: "tag"}}
		}
		if strings.Contains(word, "h") {
			version.Details.Attributes.Headers = []model.Pair{{Name: "content-type"}}
		}
		parsed = append(parsed, version)
	}
	return parsed
}

func formatPlan(plan *keyPlan) string {
	if plan == nil {
		return ""
	}
	words := []string{string(plan.action)}
	if plan.isWritten() && plan.holder != nil {
		words = append(words, fmt.Sprint("from ", plan.holder.Version))
	}
	if plan.displaced != nil {
		words = append(words, fmt.Sprint("keep ", plan.displaced.Version))
	}
	for _, version := range plan.removed {
		words = append(words, fmt.Sprint("export ", version.Version))
	}
	for _, update := range plan.updates {
		words = append(words, fmt.Sprint("update ", update.version))
	}
	for _, update := range plan.lockUpdates {
		words = append(words, fmt.Sprint("relock ", update.Version))
	}
	if plan.isMadePrivate {
		words = append(words, "private")
	}
	return strings.TrimSpace(strings.Join(words, " "))
}

func TestPlanOfAKey(t *testing.T) {
	const off, enabled, suspended = model.VersioningOff, model.VersioningEnabled, model.VersioningSuspended
	for _, test := range []struct {
		versioning             model.Versioning
		former, live, expected string
	}{
		{off, "1n", "1n", ""},
		{off, "1n", "", "undelete"},
		{off, "1n", "2n", "revert keep 2"},
		{off, "", "2n", "delete keep 2"},
		{off, "1n", "3n=1", ""},
		{off, "1n", "3nh=1", "revert from 3 keep 3"},
		{off, "1nt", "1np", "retag update 1"},
		{off, "1nt", "3n=1", "retag update 3"},
		{off, "1n", "1ntc", "skip"},
		{off, "1n", "2nc", "skip export 1"},
		{off, "", "2nc", "skip"},
		{enabled, "1", "2m 1", "undelete from 1"},
		{enabled, "1t", "2 1", "revert from 1 update 1"},
		{enabled, "2m 1", "3 2m 1", "delete"},
		{enabled, "2m 1", "1", "delete"},
		{enabled, "2m 1", "", "export 1"},
		{enabled, "3 2 1", "", "undelete export 1 export 2"},
		{enabled, "3 2 1", "4=3", "export 1 export 2"},
		{enabled, "3=1 2 1", "2", "revert"},
		{enabled, "2 1", "2 1p", "update 1"},
		{enabled, "1", "2mc 1", "skip"},
		{enabled, "", "3m 2", ""},
		{suspended, "2 1n", "3m 2 1n", "undelete from 2 keep 1"},
		{suspended, "2 1n", "3n 2", "revert from 2 keep 3 export 1"},
	} {
		p := planner{bucket: &model.Bucket{Versioning: test.versioning}}
		plan := p.planKey(parseHistory(test.former), parseHistory(test.live), strings.Contains(test.live, "c"))
		require.Equal(t, test.expected, formatPlan(plan), "%+v", test)
	}
}

func TestKeysOfBothIndexesAreVisitedOnce(t *testing.T) {
	openReader := func(keys ...string) keyReader {
		return func() (next history, _ error) {
			if len(keys) > 0 {
				next, keys = history{{Key: keys[0]}}, keys[1:]
			}
			return next, nil
		}
	}
	var visited []string
	require.NoError(t,
		mergeHistories(openReader("a", "b", "e"), openReader("b", "c", "f"), func(former, live history) error {
			visited = append(visited, fmt.Sprint(getKey(former, live), len(former), len(live)))
			return nil
		}))
	require.Equal(t, []string{"a1 0", "b1 1", "c0 1", "e1 0", "f0 1"}, visited)
}

func TestPlanOnlyAddsToALock(t *testing.T) {
	const now = 100
	p := planner{clock: model.RetentionClock{Time: now}, bucket: &model.Bucket{
		Versioning: model.VersioningEnabled, Lock: model.BucketLock{IsEnabled: true},
	}}
	buildRetention := func(mode model.RetentionMode, end int64) model.ObjectLock {
		return model.ObjectLock{Retention: model.Retention{Mode: mode, RetainUntil: end}}
	}
	held, released := model.ObjectLock{LegalHold: model.LegalHoldOn}, model.ObjectLock{LegalHold: model.LegalHoldOff}
	short, long := buildRetention(model.RetentionGovernance, now+1), buildRetention(model.RetentionGovernance, now+2)
	for _, test := range []struct {
		former, live model.ObjectLock
		expected     string
	}{
		{held, released, "relock 1"}, {released, held, ""}, {held, held, ""},
		{long, short, "relock 1"}, {long, released, "relock 1"}, {short, long, ""}, {released, long, ""},
		{buildRetention(model.RetentionGovernance, now), released, ""},
		{long, buildRetention(model.RetentionCompliance, now+2), ""},
		{long, buildRetention(model.RetentionCompliance, now), "relock 1"},
		// The index refuses this retention until the live one has ended, which must not keep the hold from returning.
		{
			model.ObjectLock{Retention: long.Retention, LegalHold: model.LegalHoldOn},
			buildRetention(model.RetentionCompliance, now+1), "relock 1 relock 1",
		},
	} {
		former, live := parseHistory("1"), parseHistory("1")
		former[0].Details.Lock, live[0].Details.Lock = test.former, test.live
		require.Equal(t, test.expected, formatPlan(p.planKey(former, live, false)), "%+v", test)
	}

	// An undo has linked the bytes to version 3, and the locked versions were then destroyed.
	former, live := parseHistory("2=1 1"), parseHistory("3=1")
	former[0].Details.Lock, former[1].Details.Lock = short, long
	plan := p.planKey(former, live, false)
	require.Equal(t, "relock 3", formatPlan(plan))
	require.Equal(t, long.Retention, *plan.lockUpdates[0].Retention)
}

func TestRetentionPastItsDateReturnsWhileTheUptimeKeepsItInForce(t *testing.T) {
	p := planner{clock: model.RetentionClock{Time: 1e9, Uptime: 100}, bucket: &model.Bucket{
		Versioning: model.VersioningEnabled, Lock: model.BucketLock{IsEnabled: true},
	}}
	former, live := parseHistory("1"), parseHistory("1")
	former[0].Details.Lock.Retention = model.Retention{Mode: model.RetentionGovernance, RetainUntil: 1, EndUptime: 200}
	require.Equal(t, "relock 1", formatPlan(p.planKey(former, live, false)))
}
