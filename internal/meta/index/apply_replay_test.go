package index

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// versionWorkload draws every command that changes a version, for a few keys of one bucket.
type versionWorkload struct {
	*fixture
	bucket  model.BucketID
	uploads []indexcmd.UploadRef
}

func (f *fixture) listKeyVersions(bucket model.BucketID, prefix string) (versions []indexquery.ListedObject) {
	query := indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: bucket, Prefix: prefix, Limit: model.MaxListCount}, AllVersions: true,
	}
	return f.query(indexquery.Query{ListObjects: &query}).Objects.Objects
}

func (w *versionWorkload) drawCommand() indexcmd.Command {
	target := indexcmd.ObjectKey{Bucket: w.bucket, Key: formatKey(w.random.IntN(4))}
	var newest, version model.VersionID
	if versions := w.listKeyVersions(w.bucket, target.Key); len(versions) > 0 {
		newest, version = versions[0].Version, versions[w.random.IntN(len(versions))].Version
	}
	selected := []model.VersionID{model.LatestVersion, model.NullVersion, newest, version}[w.random.IntN(4)]
	conditions := []indexcmd.Condition{{IfAbsent: true}, {IfMatch: "*"}, {IfReversible: true}, {IfVersion: version}}
	condition := append(conditions, make([]indexcmd.Condition, 8)...)[w.random.IntN(12)]
	tags := []model.Pair{{Name: "tag", Value: fmt.Sprint(w.random.IntN(3))}}
	put := w.buildPut(w.bucket, target.Key).PutObject
	put.Condition, put.Object.Attributes.Tags = condition, tags
	switch w.random.IntN(14) {
	case 0, 1, 2:
		return indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{
			Target: target, Version: selected, Condition: condition, IsLost: w.random.IntN(8) == 0,
		}}
	case 3:
		return indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: target, Version: selected, SetTags: true, Tags: tags, IsPublic: new(w.random.IntN(2) == 0),
		}}
	case 4:
		return indexcmd.Command{RewriteObject: &indexcmd.RewriteObject{
			Target: target, Attributes: put.Object.Attributes, Condition: condition,
			Source: indexcmd.SelfCopy{Version: version, KeepsTags: true},
		}}
	case 5:
		return indexcmd.Command{LinkVersion: &indexcmd.LinkVersion{
			Target: target, SourceBucket: w.bucket, SourceVersion: selected, IfNewest: newest, UndoTarget: 1,
		}}
	case 6:
		if object := w.resolveObject("photos", target.Key, version); object != nil && len(object.Blobs) > 0 {
			put.Object.Blobs[0].Size = uint32(object.Size)
			return indexcmd.Command{ReplaceBlobs: &indexcmd.ReplaceBlobs{
				Target: target, Version: version, IfFirstBlob: object.Blobs[0].ID, Blobs: put.Object.Blobs,
				Placement: put.Placement,
			}}
		}
	case 7:
		expiry := &indexcmd.ExpireVersion{Target: target, Version: selected, KnownIndex: w.GetState().Index}
		return indexcmd.Command{Maintenance: &indexcmd.Maintenance{ExpireVersion: expiry}}
	case 8:
		expiry := &indexcmd.ExpireAttributes{Target: target, Version: version, ReplacedUntil: w.now.UnixMilli()}
		return indexcmd.Command{Maintenance: &indexcmd.Maintenance{ExpireAttributes: expiry}}
	case 9, 10:
		return w.drawUploadCommand(put)
	case 11:
		put.Source = indexcmd.SelfCopy{Version: version, KeepsTags: true}
	}
	return indexcmd.Command{PutObject: put}
}

// drawUploadCommand starts an upload, and returns the command that ends an earlier one.
func (w *versionWorkload) drawUploadCommand(put *indexcmd.PutObject) indexcmd.Command {
	upload := model.Upload{Key: put.Object.Key, IsInternal: w.random.IntN(3) > 0}
	creation := &indexcmd.CreateUpload{Bucket: w.bucket, Upload: upload}
	id := w.requireCommit(indexcmd.Command{CreateUpload: creation}).Upload
	ref := indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: w.bucket, Key: upload.Key}, ID: id}
	if upload.IsInternal {
		w.uploads = append(w.uploads, ref)
		ref = w.uploads[max(0, len(w.uploads)-2)]
		put.Upload, put.Object.Key = ref.ID, ref.Target.Key
		return indexcmd.Command{PutObject: put, IsBackdated: w.random.IntN(4) > 0}
	}
	part := model.Part{Number: 1, Size: put.Object.Size, Blobs: put.Object.Blobs}
	w.requireCommit(indexcmd.Command{PutPart: &indexcmd.PutPart{Upload: ref, Part: part, Placement: put.Placement}})
	return indexcmd.Command{CompleteUpload: &indexcmd.CompleteUpload{
		Upload: ref, Condition: put.Condition, Revisions: []uint64{uint64(id) + 1},
		Object: model.Object{Size: part.Size, Parts: []model.PartSummary{{Number: 1, Size: part.Size}}},
	}}
}

// runVersionWorkload passes through every versioning state, with clocks that differ by minutes and delayed batches.
func runVersionWorkload(f *fixture, bucket model.BucketID, afterBatch func(indexcmd.BatchResult)) {
	w := &versionWorkload{fixture: f, bucket: bucket}
	for step := range 1200 {
		if step%300 == 299 {
			versioning := []model.Versioning{model.VersioningEnabled, model.VersioningSuspended}[step/300%2]
			f.requireCommit(indexcmd.Command{
				UpdateBucket: &indexcmd.UpdateBucket{Bucket: w.bucket, Versioning: versioning},
			})
		}
		if step%20 == 0 {
			f.advanceTime(time.Second, time.Second)
		}
		batch := f.buildBatch(w.drawCommand(), w.drawCommand())
		batch.KnownIndex -= model.LogIndex(max(0, f.random.IntN(40)-30))
		batch.Time += []int64{0, 0, 0, 300, -90_000, 90_000}[f.random.IntN(6)]
		afterBatch(f.applyBatch(batch))
	}
}

// runFormat5Workload covers what release 0.5.0 applies otherwise than both its predecessor and its successor.
func runFormat5Workload(f *fixture, afterBatch func(indexcmd.BatchResult)) {
	commit := func(command indexcmd.Command) { afterBatch(f.applyBatch(f.buildBatch(command))) }
	f.planner.SetErasureInterval(time.Minute)
	commit(indexcmd.Command{UpgradeFormat: model.Format5})
	for number, zone := range []string{"", "zone-a"} {
		name := fmt.Sprint("data-", number+2)
		commit(indexcmd.Command{MapChange: &ring.Change{Register: []ring.Registration{{
			Disk: model.DiskID(number + 2), StartID: 1, Name: name, Address: name + ":1", Weight: 1,
			Zone: zone, HasFlash: true,
		}}}})
	}
	bucket := f.createBucket(model.Bucket{Name: "documents", Versioning: model.VersioningSuspended})
	for _, kind := range []model.DocumentKind{model.DocumentPolicy, model.DocumentPublicAccessBlock} {
		commit(indexcmd.Command{
			UpdateBucket: &indexcmd.UpdateBucket{Bucket: bucket, DocumentKind: kind, Document: []byte("{}")},
		})
	}
	commit(indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{Bucket: bucket, Upload: model.Upload{Key: "open"}}})
	drawAttributes := func() model.Attributes {
		name := []string{"cache-control", "content-type", "x-amz-meta-owner"}[f.random.IntN(3)]
		return model.Attributes{Headers: []model.Pair{{Name: name, Value: fmt.Sprint(f.random.IntN(2))}}}
	}
	for range 200 {
		put := f.buildPut(bucket, "photo")
		put.PutObject.Object.Attributes = drawAttributes()
		commit(put)
		commit(indexcmd.Command{RewriteObject: &indexcmd.RewriteObject{
			Target: indexcmd.ObjectKey{Bucket: bucket, Key: "photo"}, Attributes: drawAttributes(),
		}})
		f.advanceTime(time.Second, time.Second)
	}
	runVersionWorkload(f, f.createBucket(model.Bucket{Name: "photos"}), afterBatch)
}

// The digest was computed by release 0.5.0. It covers every proposal, every result and the rows after every batch.
func TestLogOfFormat5GivesTheRowsAndResultsOfItsRelease(t *testing.T) {
	t.Parallel()
	f, digest := newFixtureWithFormat(t, 1, model.Format4), sha256.New()
	runFormat5Workload(f, func(indexcmd.BatchResult) { _, _ = fmt.Fprint(digest, computeTestChecksum(t, f.Index)) })
	for index, proposal := range f.log {
		digest.Write(proposal.Data)
		digest.Write(f.results[index])
	}
	require.Equal(t, "5446b09376619df5", fmt.Sprintf("%x", digest.Sum(nil)[:8]))
}

// The digests were computed by release 0.4.0, and that of format 5 by 0.5.0.
// They cover every result, and the rows after every tenth batch.
func TestLogsOfEarlierFormatsGiveTheRowsAndResultsOfTheirReleases(t *testing.T) {
	t.Parallel()
	for format, expected := range map[model.Format]string{
		model.Format1: "b80a6b647e45a5ec",
		model.Format2: "8899bc2430affc73",
		model.Format3: "5493187cc7ebcb28",
		model.Format4: "95624174009dff0c",
		model.Format5: "91927672ff91d3d6",
	} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			f, digest := newFixtureWithFormat(t, 1, format), sha256.New()
			runVersionWorkload(f, f.createBucket(model.Bucket{Name: "photos"}), func(indexcmd.BatchResult) {
				if len(f.log)%10 == 0 {
					_, _ = fmt.Fprint(digest, computeTestChecksum(t, f.Index))
				}
			})
			digest.Write(bytes.Join(f.results, nil))
			require.Equal(t, expected, fmt.Sprintf("%x", digest.Sum(nil)[:8]))
		})
	}
}
