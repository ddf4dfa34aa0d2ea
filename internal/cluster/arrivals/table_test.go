package arrivals

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const testTerm = 7

var testOrigin = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)

func newTestTable() *Table {
	table := &Table{}
	table.AdmitBatch(testTerm, testOrigin, nil, &Timing{})
	return table
}

func (t *Table) admitArrival(scope Scope, elapsed, age time.Duration) {
	t.AdmitBatch(testTerm, testOrigin.Add(elapsed), nil, &Timing{Arrivals: []Arrival{{Scope: scope, Age: age}}})
}

func newClaim(scope Scope, cutoff time.Duration) Claim {
	return Claim{Scopes: []Scope{scope}, Cutoff: Instant{Term: testTerm, Elapsed: cutoff}}
}

func TestClaimIsGrantedUnlessARequestArrivedAfterItsCutoff(t *testing.T) {
	table := newTestTable()
	table.admitArrival(1, 10*time.Second, 8*time.Second)
	table.admitArrival(1, 11*time.Second, 10*time.Second)
	require.True(t, table.isGranted(newClaim(1, 2010*time.Millisecond)))
	require.False(t, table.isGranted(newClaim(1, 2*time.Second)), "the gateway's clock may be fast")
	require.True(t, table.isGranted(newClaim(2, time.Second)))
	require.False(t, table.isGranted(Claim{Cutoff: newClaim(1, time.Hour).Cutoff}), "the scopes are unknown")
}

func TestClaimIsRefusedIfAnArrivalAfterItsCutoffMayBeMissing(t *testing.T) {
	table := newTestTable()
	require.False(t, table.isGranted(newClaim(1, -time.Millisecond)), "the cutoff precedes the term")

	table.AdmitBatch(testTerm, testOrigin.Add(2*time.Second), nil, nil)
	require.False(t, table.isGranted(newClaim(1, time.Second)), "a batch had no timing")

	table.admitArrival(0, 4*time.Second, 0)
	for scope := range Scope(3 * scopesPerGeneration) {
		table.admitArrival(1+scope, 5*time.Second, 4*time.Second)
		require.False(t, table.isGranted(newClaim(0, 3*time.Second)))
	}
	require.NotContains(t, table.previous.arrivalsByScope, Scope(0))
	require.True(t, table.isGranted(newClaim(0, 4*time.Second)))

	table.AdmitBatch(testTerm+1, testOrigin.Add(time.Minute), nil, &Timing{})
	require.False(t, table.isGranted(newClaim(0, 5*time.Second)), "the cutoff is on another leader's clock")
}

func TestExemptionChangesOnlyTheKnownIndexOfTheClaim(t *testing.T) {
	sent := indexcmd.Batch{
		Version: 1, KnownIndex: 9, DelayedKnownIndexes: map[int]model.LogIndex{0: 3, 1: 4},
		Commands: []indexcmd.Command{{RevokeAccessKey: new("a")}, {RevokeAccessKey: new("b")}},
	}
	timing := &Timing{Claims: []Claim{newClaim(1, time.Second)}, Arrivals: []Arrival{{Scope: 1}}}
	encoded, _ := newTestTable().AdmitBatch(testTerm, testOrigin.Add(time.Minute), codec.Marshal(sent), timing)
	var proposed indexcmd.Batch
	require.NoError(t, codec.Unmarshal(encoded, &proposed))
	sent.DelayedKnownIndexes[0] = 1<<63 - 1
	require.Equal(t, sent, proposed)
}

func TestScopesOverlapOnlyIfACommandCanUndoAnother(t *testing.T) {
	target := indexcmd.ObjectKey{Bucket: 1, Key: "photo"}
	upload := indexcmd.UploadRef{Target: target, ID: 2}
	commands := map[string]indexcmd.Command{
		"put":        {PutObject: &indexcmd.PutObject{Bucket: 1, Object: model.Object{Key: "photo"}}},
		"other put":  {PutObject: &indexcmd.PutObject{Bucket: 1, Object: model.Object{Key: "other"}}},
		"delete":     {DeleteObject: &indexcmd.DeleteObject{Target: target}},
		"begin":      {CreateUpload: &indexcmd.CreateUpload{Bucket: 1}},
		"part 1":     {PutPart: &indexcmd.PutPart{Upload: upload, Part: model.Part{Number: 1}}},
		"part 2":     {PutPart: &indexcmd.PutPart{Upload: upload, Part: model.Part{Number: 2}}},
		"complete":   {CompleteUpload: &indexcmd.CompleteUpload{Upload: upload}},
		"abort":      {AbortUpload: &upload},
		"versioning": {UpdateBucket: &indexcmd.UpdateBucket{Bucket: 1, Versioning: model.VersioningEnabled}},
		"suspend":    {UpdateBucket: &indexcmd.UpdateBucket{Bucket: 1, Versioning: model.VersioningSuspended}},
		"acl":        {UpdateBucket: &indexcmd.UpdateBucket{Bucket: 1, DocumentKind: model.DocumentACL}},
		"create":     {CreateBucket: &model.Bucket{Name: "photos"}},
		"remove":     {DeleteBucket: &target.Bucket, DeletedBucketName: "photos"},
	}
	expected := map[string][]string{
		"put": {"put", "delete", "complete", "suspend"}, "delete": {"put", "delete", "complete", "suspend"},
		"other put": {"other put", "suspend"},
		"part 1":    {"part 1"}, "part 2": {"part 2"}, "abort": {"part 1", "part 2", "complete", "abort"},
		"complete":   {"put", "delete", "part 1", "part 2", "complete", "abort", "suspend"},
		"versioning": {"versioning", "suspend"}, "suspend": {"versioning", "suspend"},
		"acl": {"acl"}, "create": {"create", "remove"},
		"remove": {"create", "remove", "begin", "part 1", "part 2", "versioning", "suspend", "acl"},
	}
	for name, command := range commands {
		var undone []string
		for otherName, other := range commands {
			changedScopes := AppendChangedScopes(nil, &other, NoAlias)
			isChanged := func(scope Scope) bool { return slices.Contains(changedScopes, scope) }
			if slices.ContainsFunc(AppendOverwrittenScopes(nil, &command, NoAlias), isChanged) {
				undone = append(undone, otherName)
			}
		}
		require.ElementsMatch(t, expected[name], undone, name)
	}
}

func BenchmarkAdmitBatch(b *testing.B) {
	table, timing := newTestTable(), &Timing{Arrivals: make([]Arrival, 1)}
	for b.Loop() {
		timing.Arrivals[0].Scope++
		table.AdmitBatch(testTerm, testOrigin, nil, timing)
	}
}
