package index

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
)

// workload draws commands for one bucket and applies them to an index and to the reference.
type workload struct {
	*fixture
	reference
	bucket   model.BucketID
	sequence uint64
}

// drawText uses the bytes that the key encoding and the delimiter logic treat specially.
func (w *workload) drawText(minSize, maxSize int) string {
	const alphabet = "\x00/a\xff"
	text := make([]byte, minSize+w.random.IntN(maxSize-minSize+1))
	for i := range text {
		text[i] = alphabet[w.random.IntN(len(alphabet))]
	}
	return string(text)
}

func (w *workload) drawVersion(key string) model.VersionID {
	choices := []model.VersionID{model.LatestVersion, model.LatestVersion, model.NullVersion, model.VersionID(w.lastID)}
	for _, object := range w.versions[key] {
		choices = append(choices, object.Version)
	}
	return choices[w.random.IntN(len(choices))]
}

func (w *workload) drawCondition(key string) indexcmd.Condition {
	choices := []indexcmd.Condition{{}, {}, {}, {}, {IfAbsent: true}, {IfMatch: "other"}}
	for _, object := range w.versions[key] {
		choices = append(choices, indexcmd.Condition{IfMatch: object.FormatETag()})
	}
	return choices[w.random.IntN(len(choices))]
}

func (w *workload) drawCommand(allowsVersioning bool) indexcmd.Command {
	key := w.drawText(1, 3)
	switch choice := w.random.IntN(100); {
	case choice < 2 && allowsVersioning:
		return indexcmd.Command{
			UpdateBucket: &indexcmd.UpdateBucket{Bucket: w.bucket, Versioning: model.Versioning(1 + w.random.IntN(2))},
		}
	case choice < 35:
		command := w.buildPut(w.bucket, key)
		command.PutObject.Condition = w.drawCondition(key)
		return command
	case choice < 65:
		return buildDelete(w.bucket, key, w.drawVersion(key))
	case choice < 70:
		return indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: indexcmd.ObjectKey{Bucket: w.bucket, Key: key}, Version: w.drawVersion(key),
			SetTags: true, Tags: []model.Pair{{Name: "tag", Value: w.drawText(0, 2)}},
		}}
	case choice < 73:
		return indexcmd.Command{RewriteObject: &indexcmd.RewriteObject{
			Target: indexcmd.ObjectKey{
				Bucket: w.bucket, Key: key,
			}, Attributes: model.Attributes{IsPublic: true}, Condition: w.drawCondition(key),
		}}
	case choice < 80 || len(w.uploads) == 0:
		return indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
			Bucket: w.bucket, Upload: model.Upload{Key: key, IsInternal: choice%3 == 0},
		}}
	}
	return w.drawUploadCommand(slices.Sorted(maps.Keys(w.uploads))[w.random.IntN(len(w.uploads))])
}

func (w *workload) drawUploadCommand(id model.UploadID) indexcmd.Command {
	upload := w.uploads[id]
	ref := indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: w.bucket, Key: upload.key}, ID: id}
	put := w.buildPut(w.bucket, upload.key).PutObject
	for _, blob := range slices.Backward(upload.staged[:w.random.IntN(len(upload.staged)+1)]) {
		put.Object.Blobs = slices.Insert(put.Object.Blobs, 0, blob)
		put.Object.Size += int64(blob.Size)
	}
	switch choice := w.random.IntN(12); {
	case choice == 0:
		return indexcmd.Command{AbortUpload: &ref}
	case choice < 5:
		return indexcmd.Command{
			StageBlob: &indexcmd.StageBlob{Upload: ref, Blob: w.drawBlob(), Placement: put.Placement},
		}
	case upload.isInternal:
		put.Upload, put.Condition = id, w.drawCondition(upload.key)
		return indexcmd.Command{PutObject: put}
	case choice < 9 || len(upload.parts) == 0:
		part := model.Part{Number: 1 + w.random.IntN(3), Size: put.Object.Size, Blobs: put.Object.Blobs}
		return indexcmd.Command{PutPart: &indexcmd.PutPart{Upload: ref, Part: part, Placement: put.Placement}}
	}
	complete := &indexcmd.CompleteUpload{
		Upload: ref, Object: model.Object{Key: upload.key}, Condition: w.drawCondition(upload.key),
	}
	for _, number := range slices.Sorted(maps.Keys(upload.parts))[w.random.IntN(len(upload.parts)):] {
		part := upload.parts[number]
		complete.Object.Parts = append(complete.Object.Parts, model.PartSummary{Number: number, Size: part.Size})
		complete.Object.Size += part.Size
		complete.Object.PartCount++
		complete.Revisions = append(complete.Revisions, part.Revision)
	}
	return indexcmd.Command{CompleteUpload: complete}
}

func (w *workload) applyRandomBatch(allowsVersioning bool) {
	var commands []indexcmd.Command
	var expected []indexcmd.CommandResult
	for range 1 + w.random.IntN(20) {
		command := w.drawCommand(allowsVersioning)
		commands, expected = append(commands, command), append(expected, w.applyCommand(command, w.now.UnixMilli()))
	}
	batch := w.buildBatch(commands...)
	w.sequence++
	batch.Session, batch.Sequence, batch.AckedSequence = 1, w.sequence, w.sequence-min(w.sequence, 3)
	result := w.applyBatch(batch)
	appliedIndex := w.GetState().Index
	if w.random.IntN(10) == 0 {
		require.Equal(w, result, w.applyBatch(batch))
	}
	for _, actual := range result.Results {
		if actual.Error != nil {
			actual.Error.Message = ""
		}
	}
	require.Equal(w, indexcmd.BatchResult{Results: expected, Index: appliedIndex}, result)
}

func (w *workload) compareReads() {
	for range 5 {
		key := w.drawText(1, 3)
		version := w.drawVersion(key)
		require.Equal(w, w.findVersion(key, version), w.resolveObject("photos", key, version))
	}
	listRange := indexquery.ListRange{
		Bucket: w.bucket, Prefix: w.drawText(0, 1), Delimiter: w.drawText(0, 2),
		After: w.drawText(0, 2), Limit: 1 + w.random.IntN(6),
	}
	for _, allVersions := range []bool{false, true} {
		actual := w.listAllObjects(indexquery.ListObjectsQuery{Range: listRange, AllVersions: allVersions})
		require.Equal(w, selectItems(w.listVersions(allVersions), listRange), actual, "range %+v", listRange)
	}
	require.Equal(w, selectItems(w.listUploads(), listRange),
		w.listAllUploads(indexquery.ListUploadsQuery{Range: listRange}))
}

func (f *fixture) appendPage(
	items, entries []listItem, commonPrefixes []string, isTruncated bool, limit int,
) []listItem {
	for _, prefix := range commonPrefixes {
		entries = append(entries, listItem{key: prefix})
	}
	require.True(f, len(entries) == limit || (!isTruncated && len(entries) < limit),
		"the page has %d items", len(entries))
	require.False(f, len(items) > 0 && len(entries) == 0, "a truncated page is followed by an empty one")
	return append(items, sortItems(entries)...)
}

func (f *fixture) listAllObjects(query indexquery.ListObjectsQuery) (items []listItem) {
	for {
		page := f.query(indexquery.Query{ListObjects: &query}).Objects
		var entries []listItem
		for _, object := range page.Objects {
			entries = append(entries, listItem{object.Key, uint64(object.Version), object.IsLatest})
		}
		items = f.appendPage(items, entries, page.CommonPrefixes, page.IsTruncated, query.Range.Limit)
		if !page.IsTruncated {
			return items
		}
		query.Range.After, query.AfterVersion = page.NextKey, page.NextVersion
		if last := len(page.Objects) - 1; page.NextVersion != 0 && page.Objects[last].IsNullVersion {
			query.AfterVersion = model.NullVersion
		}
	}
}

func (f *fixture) listAllUploads(query indexquery.ListUploadsQuery) (items []listItem) {
	for {
		page := f.query(indexquery.Query{ListUploads: &query}).Uploads
		var entries []listItem
		for _, upload := range page.Uploads {
			entries = append(entries, listItem{key: upload.Key, id: uint64(upload.ID)})
		}
		items = f.appendPage(items, entries, page.CommonPrefixes, page.IsTruncated, query.Range.Limit)
		if !page.IsTruncated {
			return items
		}
		query.Range.After, query.AfterUpload = page.NextKey, page.NextUpload
	}
}

func (f *fixture) listManifestBlobs() (blobs []model.BlobRef) {
	for query := (indexquery.ManifestsQuery{Limit: 7}); ; {
		page := f.query(indexquery.Query{Manifests: &query}).Manifests
		for _, manifest := range page.Manifests {
			blobs = append(blobs, manifest.Blobs...)
		}
		query.Cursor = page.Next
		if page.Next == nil {
			return blobs
		}
	}
}

func TestIndexMatchesTheReference(t *testing.T) {
	t.Parallel()
	const seedCount = 12
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWorkload(t, seed).replayWithFaults(replayVariants["defaults"])
		})
	}
}

// runWorkload applies random batches, and compares every result and answer with the reference.
func runWorkload(t *testing.T, seed uint64) *fixture {
	const batchCount = 150
	w := &workload{fixture: newFixture(t, seed)}
	w.bucket = w.createBucket(model.Bucket{Name: "photos"})
	w.reference = reference{
		versions: map[string][]model.Object{}, writtenDates: map[string]int64{},
		uploads: map[model.UploadID]*referenceUpload{}, lastID: uint64(w.bucket),
	}
	for i := range batchCount {
		w.applyRandomBatch(i > batchCount/4)
		w.compareReads()
		if i%25 == 0 {
			require.NoError(t, indextest.Audit(w))
			require.NoError(t, w.database.Flush())
			w.advanceTime(testGrace/8, testGrace/8)
		}
	}
	require.ElementsMatch(t, w.listLiveBlobs(), w.listManifestBlobs())

	w.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{UploadExpiry: new(testGrace)}})
	w.passGracePeriod()
	w.passGracePeriod()
	require.NoError(t, indextest.Audit(w))
	require.ElementsMatch(t, w.listLiveBlobs(), w.listBlobs())
	return w.fixture
}
