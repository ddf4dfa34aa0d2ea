package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/rows"
)

// overtakenPut is a key with one version, and a PUT of that key whose upload has begun.
type overtakenPut struct {
	*fixture
	bucket     model.BucketID
	oldVersion model.VersionID
	upload     indexcmd.UploadRef
	command    indexcmd.Command
	// knownIndex is the one at the PUT's deadline.
	knownIndex model.LogIndex
}

func beginOvertakenPut(t *testing.T, versioning model.Versioning) *overtakenPut {
	p := &overtakenPut{fixture: newFixture(t, 1)}
	p.bucket = p.createBucket(model.Bucket{Name: "photos", Versioning: versioning})
	p.oldVersion = p.putVersion(indexcmd.Condition{})
	p.beginUpload()
	t.Cleanup(func() { require.NoError(t, indextest.Audit(p.Index)) })
	return p
}

func (p *overtakenPut) beginUpload() {
	p.upload.Target = indexcmd.ObjectKey{Bucket: p.bucket, Key: "video"}
	p.upload.ID = p.requireCommit(indexcmd.Command{
		CreateUpload: &indexcmd.CreateUpload{Bucket: p.bucket, Upload: model.Upload{Key: "video", IsInternal: true}},
	}).Upload
	p.command = p.buildPut(p.bucket, "video")
	p.command.PutObject.Upload, p.command.IsBackdated = p.upload.ID, true
	p.knownIndex = p.GetState().Index
}

func (p *overtakenPut) commitPut() indexcmd.CommandResult {
	return p.commitKnowing(p.knownIndex, p.command)
}

func (p *overtakenPut) requirePut() model.VersionID {
	result := p.commitPut()
	require.Nil(p, result.Error)
	return result.Version
}

func (p *overtakenPut) putVersion(condition indexcmd.Condition) model.VersionID {
	command := p.buildPut(p.bucket, "video")
	command.PutObject.Condition = condition
	return p.requireCommit(command).Version
}

func (p *overtakenPut) deleteVersion(version model.VersionID, condition indexcmd.Condition) model.VersionID {
	command := buildDelete(p.bucket, "video", version)
	command.DeleteObject.Condition = condition
	return p.requireCommit(command).Version
}

func (p *overtakenPut) expireVersion(version model.VersionID, knownIndex model.LogIndex) {
	p.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
		ExpireVersion: &indexcmd.ExpireVersion{Target: p.upload.Target, Version: version, KnownIndex: knownIndex},
	}})
}

func (p *overtakenPut) removeTags() {
	p.requireCommit(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{Target: p.upload.Target, SetTags: true}})
}

func (p *overtakenPut) listVersions() (versions []model.VersionID, overtaken []indexcmd.UploadRef) {
	page := p.query(indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: p.bucket, Limit: 10}, AllVersions: true,
	}}).Objects
	for _, object := range page.Objects {
		versions = append(versions, object.Version)
	}
	return versions, page.OvertakenUploads
}

func TestBackdatedPutLeavesTheLaterChangesInEffect(t *testing.T) {
	t.Parallel()
	var always indexcmd.Condition
	for name, overtake := range map[string]func(*overtakenPut){
		"put":            func(p *overtakenPut) { p.putVersion(always) },
		"delete":         func(p *overtakenPut) { p.deleteVersion(model.LatestVersion, always) },
		"put and delete": func(p *overtakenPut) { p.putVersion(always); p.deleteVersion(model.LatestVersion, always) },
		"put and tags":   func(p *overtakenPut) { p.putVersion(always); p.removeTags() },
	} {
		t.Run(name, func(t *testing.T) {
			for _, versioning := range []model.Versioning{
				model.VersioningOff, model.VersioningEnabled, model.VersioningSuspended,
			} {
				p := beginOvertakenPut(t, versioning)
				overtake(p)
				expectedObject := p.resolveObject("photos", "video", model.LatestVersion)
				expected, _ := p.listVersions()
				version := p.requirePut()
				if versioning == model.VersioningEnabled {
					expected = append(expected[:len(expected)-1], version, p.oldVersion)
					require.Equal(t, p.command.PutObject.Object.MD5, p.resolveObject("photos", "video", version).MD5)
				}
				actual, _ := p.listVersions()
				require.Equal(t, expected, actual)
				require.Equal(t, expectedObject, p.resolveObject("photos", "video", model.LatestVersion))
			}
		})
	}
}

func TestPutIsNotBackdatedIfNoOrderExplainsIt(t *testing.T) {
	t.Parallel()
	always, ifPresent := indexcmd.Condition{}, indexcmd.Condition{IfMatch: "*"}
	for name, prepare := range map[string]func(*overtakenPut){
		"no later change": func(*overtakenPut) {},
		"earlier delete":  func(p *overtakenPut) { p.deleteVersion(model.LatestVersion, always); p.beginUpload() },
		"tags that were read": func(p *overtakenPut) {
			p.removeTags()
			query := indexquery.ResolveQuery{Bucket: "photos", Key: "video"}
			for _, upload := range p.query(indexquery.Query{Resolve: &query}).OvertakenUploads {
				p.requireCommit(indexcmd.Command{ForbidBackdating: &upload})
			}
			p.putVersion(always)
		},
		"conditional put":    func(p *overtakenPut) { p.putVersion(ifPresent) },
		"conditional delete": func(p *overtakenPut) { p.deleteVersion(model.LatestVersion, ifPresent) },
		"expiry":             func(p *overtakenPut) { p.expireVersion(model.LatestVersion, p.GetState().Index) },
		"delete of a version": func(p *overtakenPut) {
			p.deleteVersion(p.oldVersion, always)
			p.putVersion(always)
		},
		"own condition": func(p *overtakenPut) {
			p.deleteVersion(model.LatestVersion, always)
			p.command.PutObject.Condition.IfAbsent = true
		},
		"change before the deadline": func(p *overtakenPut) {
			p.putVersion(always)
			p.knownIndex = p.GetState().Index
		},
		"delayed earlier put": func(p *overtakenPut) {
			require.Nil(p, p.commitKnowing(p.knownIndex-1, p.buildPut(p.bucket, "video")).Error)
		},
		"delayed earlier put with a raised known index": func(p *overtakenPut) {
			batch := p.buildBatch(p.buildPut(p.bucket, "video"))
			batch.DelayedKnownIndexes = map[int]model.LogIndex{0: p.GetState().Index}
			batch.DeadlineIndexes = map[int]model.LogIndex{0: p.knownIndex - 1}
			require.Nil(p, p.applyBatch(batch).Results[0].Error)
		},
		"listing": func(p *overtakenPut) {
			p.putVersion(always)
			p.requireCommit(indexcmd.Command{ForbidBackdating: &p.upload})
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningEnabled} {
				p := beginOvertakenPut(t, versioning)
				prepare(p)
				require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
			}
		})
	}
}

func TestPutIsNotBackdatedAfterAnEditAndAWriteInFormat5(t *testing.T) {
	t.Parallel()
	p := &overtakenPut{fixture: newFixtureWithFormat(t, 1, model.Format5)}
	p.bucket = p.createBucket(model.Bucket{Name: "photos"})
	p.putVersion(indexcmd.Condition{})
	p.beginUpload()
	p.removeTags()
	p.putVersion(indexcmd.Condition{})
	require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
}

func TestVersionIsNotBackdatedAboveADeleteThatPrecededItsDelayedUpload(t *testing.T) {
	t.Parallel()
	p := beginOvertakenPut(t, model.VersioningEnabled)
	knownIndex := p.GetState().Index
	p.deleteVersion(model.LatestVersion, indexcmd.Condition{})
	p.beginUpload()
	p.putVersion(indexcmd.Condition{})
	require.Equal(t, model.CodeConflict, getCode(p.commitKnowing(knownIndex, p.command).Error))
}

func TestVersionIsNotBackdatedBelowAWriteThatPrecededItsDeadline(t *testing.T) {
	t.Parallel()
	p := beginOvertakenPut(t, model.VersioningEnabled)
	p.putVersion(indexcmd.Condition{})
	p.knownIndex = p.GetState().Index
	p.deleteVersion(model.LatestVersion, indexcmd.Condition{})
	require.Equal(t, model.CodeConflict, getCode(p.commitPut().Error))
}

func TestChangeWithTheSameHashIsNoDeleteOfTheKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	// This key has the change hash of the bucket's multipart uploads.
	bucket, key := f.createBucket(model.Bucket{Name: "photos"}), string(rows.EncodePartKey(0, 0))
	createUpload := func(upload model.Upload) model.UploadID {
		creation := &indexcmd.CreateUpload{Bucket: bucket, Upload: upload}
		return f.requireCommit(indexcmd.Command{CreateUpload: creation}).Upload
	}
	command := f.buildPut(bucket, key)
	command.PutObject.Upload, command.IsBackdated = createUpload(model.Upload{Key: key, IsInternal: true}), true
	knownIndex := f.GetState().Index
	createUpload(model.Upload{Key: "other"})
	require.Equal(t, model.CodeConflict, getCode(f.commitKnowing(knownIndex, command).Error))
}

func TestUploadStaysBackdatableAcrossARestart(t *testing.T) {
	t.Parallel()
	p := &overtakenPut{fixture: newFixture(t, 1)}
	p.bucket = p.createBucket(model.Bucket{Name: "photos"})
	p.beginUpload()
	p.restart()
	p.deleteVersion(model.LatestVersion, indexcmd.Condition{})
	p.requirePut()
}

// The later delete has left no version, so one that is inserted now would follow it (I6).
func TestVersionIsNotBackdatedAboveADeleteThatPrecededVersioning(t *testing.T) {
	t.Parallel()
	p := beginOvertakenPut(t, model.VersioningOff)
	knownIndex := p.GetState().Index
	p.deleteVersion(model.LatestVersion, indexcmd.Condition{})
	p.requireCommit(indexcmd.Command{
		UpdateBucket: &indexcmd.UpdateBucket{Bucket: p.bucket, Versioning: model.VersioningEnabled},
	})
	p.putVersion(indexcmd.Condition{})
	require.Equal(t, model.CodeConflict, getCode(p.commitKnowing(knownIndex, p.command).Error))
}

func TestListingNamesTheUploadsThatCouldChangeItsOrder(t *testing.T) {
	t.Parallel()
	p := beginOvertakenPut(t, model.VersioningEnabled)
	_, overtaken := p.listVersions()
	require.Empty(t, overtaken)

	p.putVersion(indexcmd.Condition{IfReversible: true})
	_, overtaken = p.listVersions()
	require.Equal(t, []indexcmd.UploadRef{p.upload}, overtaken)
	require.Equal(t, overtaken, p.query(indexquery.Query{BucketUsage: true}).OvertakenUploads)

	p.requirePut()
	p.requireRejection(model.CodeNoSuchUpload, indexcmd.Command{ForbidBackdating: &p.upload})
}

func TestPlannedExpiryOfADeleteMarkerRevealsNoBackdatedVersion(t *testing.T) {
	t.Parallel()
	p := beginOvertakenPut(t, model.VersioningEnabled)
	marker := p.deleteVersion(model.LatestVersion, indexcmd.Condition{})
	knownIndex := p.GetState().Index
	p.requirePut()
	p.expireVersion(marker, knownIndex)
	require.True(t, p.resolveObject("photos", "video", model.LatestVersion).IsDeleteMarker)
}
