package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

var editedTags, uploadedTags = []model.Pair{{Name: "scanned"}}, []model.Pair{{Name: "uploaded"}}

func beginEditedPut(t *testing.T, versioning model.Versioning) *overtakenPut {
	p := beginOvertakenPut(t, versioning)
	p.command.PutObject.Object.Attributes = model.Attributes{Tags: uploadedTags, IsPublic: true}
	return p
}

func (p *overtakenPut) buildTagEdit() indexcmd.Command {
	update := indexcmd.UpdateObject{Target: p.upload.Target, SetTags: true, Tags: editedTags}
	return indexcmd.Command{UpdateObject: &update}
}

func (p *overtakenPut) editACL() {
	update := indexcmd.UpdateObject{Target: p.upload.Target, IsPublic: new(false)}
	p.requireCommit(indexcmd.Command{UpdateObject: &update})
}

func (p *overtakenPut) requireCurrent(tags []model.Pair, isPublic bool) {
	current := p.resolveObject("photos", "video", model.LatestVersion)
	require.Equal(p, p.command.PutObject.Object.Blobs, current.Blobs)
	require.Equal(p, model.Attributes{Tags: tags, IsPublic: isPublic}, current.Attributes)
}

func TestOvertakenPutKeepsTheLaterEdits(t *testing.T) {
	t.Parallel()
	for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningSuspended} {
		p := beginEditedPut(t, versioning)
		p.requireCommit(p.buildTagEdit())
		p.requirePut()
		p.requireCurrent(editedTags, true)

		p = beginEditedPut(t, versioning)
		p.editACL()
		p.requirePut()
		p.requireCurrent(uploadedTags, false)

		p = beginEditedPut(t, versioning)
		p.editACL()
		p.requireCommit(p.buildTagEdit())
		p.requirePut()
		p.requireCurrent(editedTags, false)
	}
}

// The PUT may be the next request of that edit's client.
func TestOvertakenPutFollowsAnEditThatPrecededItsUpload(t *testing.T) {
	t.Parallel()
	for _, isBeforeDeadline := range []bool{true, false} {
		p := beginEditedPut(t, model.VersioningOff)
		require.Nil(t, p.commitKnowing(p.knownIndex-1, p.buildTagEdit()).Error)
		if isBeforeDeadline {
			p.knownIndex = p.GetState().Index
		}
		p.editACL()
		if isBeforeDeadline {
			p.requirePut()
			p.requireCurrent(uploadedTags, false)
		} else {
			require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
		}
	}
}

func TestPutCannotPrecedeEditsOnceItsAbsenceWasSeen(t *testing.T) {
	t.Parallel()
	forbid := func(p *overtakenPut, uploads []indexcmd.UploadRef) {
		require.Equal(p, []indexcmd.UploadRef{p.upload}, uploads)
		p.forbidBackdating(uploads)
	}
	for name, observe := range map[string]func(*overtakenPut){
		"lookup": func(p *overtakenPut) {
			query := indexquery.ResolveQuery{Bucket: "photos", Key: "video"}
			forbid(p, p.query(indexquery.Query{Resolve: &query}).OvertakenUploads)
		},
		"listing": func(p *overtakenPut) {
			query := indexquery.ListObjectsQuery{Range: indexquery.ListRange{Bucket: p.bucket, Limit: 10}}
			forbid(p, p.query(indexquery.Query{ListObjects: &query}).Objects.OvertakenUploads)
		},
		"usage": func(p *overtakenPut) { forbid(p, p.query(indexquery.Query{BucketUsage: true}).OvertakenUploads) },
		"failed condition": func(p *overtakenPut) {
			put := p.buildPut(p.bucket, "video")
			put.PutObject.Condition.IfMatch = "other"
			require.Equal(p, model.CodePreconditionFailed, getCode(p.commitKnowing(p.knownIndex, put).Error))
		},
		"versioning": func(p *overtakenPut) {
			p.requireCommit(indexcmd.Command{
				UpdateBucket: &indexcmd.UpdateBucket{Bucket: p.bucket, Versioning: model.VersioningEnabled},
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := beginEditedPut(t, model.VersioningOff)
			p.requireCommit(p.buildTagEdit())
			observe(p)
			p.editACL()
			require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
			require.Empty(t, p.query(indexquery.Query{BucketUsage: true}).OvertakenUploads)
		})
	}
}

// The receivers have the edit's event already, so the PUT's would follow it.
func TestPutCannotPrecedeAnEditThatWasAnnounced(t *testing.T) {
	t.Parallel()
	p := beginEditedPut(t, model.VersioningOff)
	p.addDestination("all", 10)
	rule := model.NotificationRule{Destination: "all", Events: allEvents}
	p.requireCommit(buildNotifications(p.upload.Target.Bucket, rule))
	p.requireCommit(p.buildTagEdit())
	require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
}

// A policy has allowed the edit for the tags of the former version, and might deny it for those of the PUT.
func TestPutCannotPrecedeAnEditThatDependsOnTheFormerTags(t *testing.T) {
	t.Parallel()
	p := beginEditedPut(t, model.VersioningOff)
	p.command.PutObject.Object.Attributes.IsPublic = false
	update := indexcmd.UpdateObject{Target: p.upload.Target, IsPublic: new(true), ChecksTags: true}
	p.requireCommit(indexcmd.Command{UpdateObject: &update})
	require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
}

func TestPutCannotPrecedeEditsThatFollowALaterWrite(t *testing.T) {
	t.Parallel()
	p := beginEditedPut(t, model.VersioningOff)
	deadlineIndex, version := p.knownIndex, p.putVersion(indexcmd.Condition{})
	p.beginUpload()
	p.knownIndex = deadlineIndex
	p.editACL()
	require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
	require.Equal(t, version, p.resolveObject("photos", "video", model.LatestVersion).Version)
}

func TestConflictingWriteFailsOnlyByItsCondition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	knownIndex := f.GetState().Index
	f.requireCommit(f.buildPut(bucket, "photo"))
	put := f.buildPut(bucket, "photo")
	put.PutObject.Condition.IfAbsent = true
	require.Equal(t, model.CodePreconditionFailed, getCode(f.commitKnowing(knownIndex, put).Error))
	f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
	require.Equal(t, model.CodeConflict, getCode(f.commitKnowing(knownIndex, put).Error))
}

func TestPutPrecedesAWriteThatFollowsAnEdit(t *testing.T) {
	t.Parallel()
	for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningSuspended} {
		p := beginEditedPut(t, versioning)
		p.requireCommit(p.buildTagEdit())
		version := p.putVersion(indexcmd.Condition{})
		p.requirePut()
		require.Equal(t, version, p.resolveObject("photos", "video", model.LatestVersion).Version)
	}
}

func TestPutPrecedesAWriteThatFollowsAnEditAndARestart(t *testing.T) {
	t.Parallel()
	p := &overtakenPut{fixture: newFixture(t, 1)}
	p.bucket = p.createBucket(model.Bucket{Name: "photos"})
	p.putVersion(indexcmd.Condition{})
	p.beginUpload()
	p.removeTags()
	p.restart()
	p.putVersion(indexcmd.Condition{})
	p.requirePut()
}
