package salvage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

const lastRestoredID, backupTime = 100, 5000

// buildUpload returns a salvaged version that was written at the given millisecond.
func buildUpload(writtenAt int64, headers ...model.Pair) *model.Object {
	timeHeader := model.Pair{Name: writtenAtHeader, Value: time.UnixMilli(writtenAt).Format(time.RFC3339Nano)}
	return &model.Object{
		Version:    lastRestoredID + 1,
		Blobs:      []model.BlobRef{{CRC: uint32(writtenAt)}},
		Attributes: model.Attributes{Headers: append(headers, timeHeader)},
	}
}

func TestPlanCopies(t *testing.T) {
	restored := &model.Object{Version: lastRestoredID, ModifiedAt: backupTime}
	public := &model.Object{Version: lastRestoredID, Attributes: model.Attributes{IsPublic: true}}
	marker := &model.Object{Version: lastRestoredID, IsDeleteMarker: true}
	changed := &model.Object{Version: lastRestoredID + 1, IsDeleteMarker: true}
	upload, later := buildUpload(6000), buildUpload(7000)
	publicUpload := buildUpload(8000, model.Pair{Name: aclHeader, Value: publicACL})
	creation := buildUpload(8000, model.Pair{Name: ifNoneMatchHeader, Value: "*"})
	update := buildUpload(8000, model.Pair{Name: ifMatchHeader, Value: restored.FormatETag()})
	salvagedEarlier := buildUpload(6000)
	salvagedEarlier.Version = lastRestoredID
	identity := model.Pair{Name: idHeader, Value: "1"}
	noFailure, dropped := model.Pair{Name: noFailureHeader, Value: "true"}, model.Pair{Name: droppedHeader, Value: "1"}
	superseded := model.Pair{Name: supersededHeader, Value: "true"}
	unknownETag := model.Pair{Name: ifMatchHeader, Value: "collected"}
	unanswered := model.Pair{Name: failureHeader, Value: string(model.CodeOutcomeUnknown)}
	refused := model.Pair{Name: failureHeader, Value: string(model.CodePreconditionFailed)}
	verified := model.Pair{Name: verifiedHeader, Value: "true"}
	incomplete := model.Pair{Name: incompleteHeader, Value: "true"}
	ifMatch, otherETag := update.Attributes.Headers[0], model.Pair{Name: etagHeader, Value: "other"}
	precondition := copyStep{outcome: OutcomePrecondition}
	older := copyStep{outcome: OutcomeOlder}
	linked, linkedPrivate := copyStep{OutcomeCopied, true}, copyStep{OutcomeCopiedPrivate, true}
	type versions = []*model.Object
	for name, test := range map[string]struct {
		uploads  versions
		target   targetKey
		expected []copyStep
	}{
		"new key": {versions{upload, later}, targetKey{}, []copyStep{linked, linked}},
		"edit under a public policy": {
			versions{upload}, targetKey{versions: versions{restored}, isPublicByPolicy: true}, []copyStep{linked},
		},
		"deleted key under a public policy": {
			versions{upload, later},
			targetKey{versions: versions{marker}, isPublicByPolicy: true},
			[]copyStep{{outcome: OutcomePublic}, {outcome: OutcomePublic}},
		},
		"public edit of a public key": {
			versions{publicUpload}, targetKey{versions: versions{public}}, []copyStep{linked},
		},
		"public after private": {
			versions{upload, publicUpload}, targetKey{versions: versions{public}}, []copyStep{linked, linkedPrivate},
		},
		"confirmed public key": {versions{publicUpload}, targetKey{isConfirmed: true}, []copyStep{linked}},
		"deleted since the restore": {
			versions{upload},
			targetKey{versions: versions{changed}, isConfirmed: true},
			[]copyStep{{outcome: OutcomeChanged}},
		},
		"absent in an open cluster": {
			versions{upload}, targetKey{mayBeDeleted: true}, []copyStep{{outcome: OutcomeAbsent}},
		},
		"older than the backup's version": {
			versions{buildUpload(backupTime - 1), upload},
			targetKey{versions: versions{restored}},
			[]copyStep{{outcome: OutcomeOlder}, linked},
		},
		"salvaged before the backup": {
			versions{salvagedEarlier, later}, targetKey{}, []copyStep{{outcome: OutcomeOlder}, linked},
		},
		"salvaged before the backup and confirmed": {
			versions{salvagedEarlier}, targetKey{isConfirmed: true}, []copyStep{linked},
		},
		"refused creation": {
			versions{upload, creation}, targetKey{}, []copyStep{linked, {outcome: OutcomePrecondition}},
		},
		"matching update": {versions{update}, targetKey{versions: versions{restored}}, []copyStep{linked}},
		"failed long before the backup": {
			versions{upload, later},
			targetKey{completeUntil: time.UnixMilli(6500).Add(maxCommitDelay)},
			[]copyStep{{outcome: OutcomeOlder}, linked},
		},
		"confirmed key with a version that may be newer": {
			versions{
				buildUpload(backupTime - 2), buildUpload(backupTime-1, dropped),
				buildUpload(6000, superseded), creation,
			},
			targetKey{versions: versions{restored}, isConfirmed: true},
			[]copyStep{older, older, older, {outcome: OutcomePrecondition}},
		},
		"confirmed key with only outdated uploads": {
			versions{buildUpload(6000, superseded), buildUpload(7000, unanswered), buildUpload(8000, refused)},
			targetKey{isConfirmed: true},
			[]copyStep{older, linked, {outcome: OutcomePrecondition}},
		},
		"dropped": {versions{buildUpload(6000, dropped)}, targetKey{versions: versions{restored}}, []copyStep{older}},
		"dropped and confirmed": {
			versions{buildUpload(6000, dropped, superseded)},
			targetKey{versions: versions{restored}, isConfirmed: true},
			[]copyStep{linked},
		},
		"update of a collected version": {
			versions{buildUpload(6000, unknownETag), buildUpload(7000, unknownETag, noFailure, verified)},
			targetKey{versions: versions{restored}},
			[]copyStep{{outcome: OutcomePrecondition}, linked},
		},
		"update that has lost a race": {
			versions{
				buildUpload(6000, model.Pair{Name: etagHeader, Value: "winner"}),
				buildUpload(7000, model.Pair{Name: ifMatchHeader, Value: restored.FormatETag()}, noFailure, verified),
			},
			targetKey{versions: versions{restored}},
			[]copyStep{linked, {outcome: OutcomePrecondition}},
		},
		"conditions that no gateway has verified": {
			versions{
				buildUpload(6000, unknownETag, noFailure), buildUpload(7000, creation.Attributes.Headers[0], noFailure),
			},
			targetKey{versions: versions{restored}, isConfirmed: true},
			[]copyStep{precondition, precondition},
		},
		"update long after a return to its version": {
			versions{buildUpload(6000, otherETag), buildUpload(6000+maxCommitDelay.Milliseconds(), ifMatch, verified)},
			targetKey{versions: versions{restored}},
			[]copyStep{linked, linked},
		},
		"confirmed update after a return to its version": {
			versions{buildUpload(6000, otherETag), buildUpload(7000, ifMatch, verified)},
			targetKey{versions: versions{restored}, isConfirmed: true},
			[]copyStep{linked, linked},
		},
		"confirmed key with two updates of one version": {
			versions{buildUpload(6000, otherETag, ifMatch, verified), buildUpload(7000, ifMatch, verified)},
			targetKey{versions: versions{restored}, isConfirmed: true},
			[]copyStep{linked, precondition},
		},
		"too few copies": {
			versions{buildUpload(6000, noFailure, incomplete)},
			targetKey{versions: versions{restored}, isConfirmed: true},
			[]copyStep{{outcome: OutcomeIncomplete}},
		},
		"too few copies of a confirmed key's only upload": {
			versions{buildUpload(6000, incomplete)}, targetKey{isConfirmed: true}, []copyStep{linked},
		},
		"version from a fast gateway": {
			versions{buildUpload(6000, noFailure), buildUpload(8000, noFailure)},
			targetKey{versions: versions{{Version: 1, ModifiedAt: 60_000}}, completeUntil: time.UnixMilli(backupTime)},
			[]copyStep{older, linked},
		},
		"salvaged twice": {
			versions{buildUpload(6000, identity)},
			targetKey{copiedUploads: map[string]bool{"1/": true}},
			[]copyStep{{outcome: OutcomeCopied}},
		},
		"interrupted run": {
			versions{upload, later},
			targetKey{versions: versions{{Version: lastRestoredID + 1, Blobs: upload.Blobs}}},
			[]copyStep{{outcome: OutcomeCopied}, linked},
		},
		"interrupted run that skipped an upload": {
			versions{upload, later},
			targetKey{versions: versions{{Version: lastRestoredID + 1, Blobs: later.Blobs}}},
			[]copyStep{{outcome: OutcomeOlder}, {outcome: OutcomeCopied}},
		},
		"interrupted run that replaced an upload": {
			versions{upload, later},
			targetKey{
				versions:         versions{{Version: lastRestoredID + 2, Blobs: later.Blobs}},
				replacedVersions: versions{{Blobs: upload.Blobs}},
			},
			[]copyStep{{outcome: OutcomeCopied}, {outcome: OutcomeCopied}},
		},
	} {
		test.target.lastRestoredID = lastRestoredID
		require.Equal(t, test.expected, planCopies(test.uploads, test.target), name)
	}
}

// A client has deleted the first upload's version, and then updated the restored one.
func TestUpdateOfAVersionThatWasPromotedAfterThePreviousUploadIsCopied(t *testing.T) {
	restored := &model.Object{Version: lastRestoredID, ModifiedAt: backupTime}
	deleted := buildUpload(6000, model.Pair{Name: etagHeader, Value: "deleted"})
	for delay, expected := range map[time.Duration]Outcome{0: OutcomeCopied, -time.Millisecond: OutcomePrecondition} {
		steps := planCopies([]*model.Object{deleted, buildUpload(7000,
			model.Pair{Name: ifMatchHeader, Value: restored.FormatETag()},
			model.Pair{Name: verifiedHeader, Value: "true"},
			model.Pair{Name: promotedAtHeader, Value: getWrittenAt(deleted).Add(delay).Format(time.RFC3339Nano)},
		)}, targetKey{versions: []*model.Object{restored}, lastRestoredID: lastRestoredID})
		require.Equal(t, expected, steps[1].outcome)
	}
}
