package index

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// historyFixture has a history in proportion to scale, at which each of its commands and queries aims.
type historyFixture struct {
	*fixture
	scale            int
	plain, versioned model.BucketID
	// versions are those of the key "hot" in versioned, oldest first.
	versions []model.VersionID
	// nameCount makes names unique.
	nameCount int
}

// newHistoryFixture stores, for each unit of scale, 50,000 objects behind as many deleted ones, 10,000 versions
// of one key behind as many deleted ones, 5,000 uploads behind as many aborted ones, and 950 buckets and keys.
func newHistoryFixture(b *testing.B, scale int) *historyFixture {
	f := &historyFixture{fixture: newDiskFixture(b), scale: scale}
	f.plain = f.createBucket(model.Bucket{Name: "plain"})
	f.versioned = f.createBucket(model.Bucket{Name: "versioned", Versioning: model.VersioningEnabled})
	f.commitMany(950*scale, func(int) indexcmd.Command { return f.buildCreateBucket() })
	f.commitMany(950*scale, func(int) indexcmd.Command { return f.buildCreateAccessKey() })
	f.commitMany(100_000*scale, func(i int) indexcmd.Command { return f.buildPut(f.plain, formatKey(i)) })
	f.commitMany(50_000*scale, func(i int) indexcmd.Command {
		return buildDelete(f.plain, formatKey(i), model.LatestVersion)
	})
	firstID := f.state.Load().LastID + 1
	f.commitMany(20_000*scale, func(i int) indexcmd.Command {
		f.versions = append(f.versions, model.VersionID(firstID)+model.VersionID(i))
		return f.buildPut(f.versioned, "hot")
	})
	f.commitMany(10_000*scale, func(int) indexcmd.Command { return f.buildDeleteNewestVersion() })
	firstID = f.state.Load().LastID + 1
	f.commitMany(10_000*scale, func(i int) indexcmd.Command { return f.buildCreateUpload(formatKey(i)) })
	f.commitMany(5000*scale, func(i int) indexcmd.Command {
		target := indexcmd.ObjectKey{Bucket: f.plain, Key: formatKey(i)}
		upload := indexcmd.UploadRef{Target: target, ID: model.UploadID(firstID + uint64(i))}
		return indexcmd.Command{AbortUpload: &upload}
	})
	return f
}

func (f *historyFixture) drawName() string {
	f.nameCount++
	return fmt.Sprint("name-", f.nameCount)
}

func (f *historyFixture) buildCreateBucket() indexcmd.Command {
	return indexcmd.Command{CreateBucket: &model.Bucket{Name: f.drawName()}}
}

func (f *historyFixture) buildCreateAccessKey() indexcmd.Command {
	return indexcmd.Command{CreateAccessKey: &model.AccessKey{ID: f.drawName(), Secret: "secret"}}
}

func (f *historyFixture) buildCreateUpload(key string) indexcmd.Command {
	return indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{Bucket: f.plain, Upload: model.Upload{Key: key}}}
}

func (f *historyFixture) buildDeleteNewestVersion() indexcmd.Command {
	newest := f.versions[len(f.versions)-1]
	f.versions = f.versions[:len(f.versions)-1]
	return buildDelete(f.versioned, "hot", newest)
}

// putObject stores a new key.
func (f *historyFixture) putObject() indexcmd.ObjectKey {
	target := indexcmd.ObjectKey{Bucket: f.plain, Key: f.drawName()}
	f.requireCommit(f.buildPut(target.Bucket, target.Key))
	return target
}

func (f *historyFixture) buildPutPart(upload indexcmd.UploadRef, number int) indexcmd.Command {
	blob := f.drawBlob()
	part := model.Part{Number: number, Size: int64(blob.Size), Blobs: []model.BlobRef{blob}}
	return indexcmd.Command{PutPart: &indexcmd.PutPart{Upload: upload, Part: part, Placement: f.buildPlacement()}}
}

// uploadParts returns the completion of a new upload.
func (f *historyFixture) uploadParts(partCount int) *indexcmd.CompleteUpload {
	target := indexcmd.ObjectKey{Bucket: f.plain, Key: f.drawName()}
	upload := indexcmd.UploadRef{Target: target, ID: f.requireCommit(f.buildCreateUpload(target.Key)).Upload}
	completion := &indexcmd.CompleteUpload{Upload: upload, Object: model.Object{Key: target.Key}}
	f.commitMany(partCount, func(i int) indexcmd.Command {
		command := f.buildPutPart(upload, i+1)
		size := command.PutPart.Part.Size
		completion.Object.Parts = append(completion.Object.Parts, model.PartSummary{Number: i + 1, Size: size})
		completion.Object.Size += size
		completion.Revisions = append(completion.Revisions, uint64(upload.ID)+uint64(i+1))
		return command
	})
	return completion
}

// listCommands returns a builder of each kind of command. A name that ends in "scaled" grows with scale itself.
func (f *historyFixture) listCommands() map[string]func() indexcmd.Command {
	type command = indexcmd.Command
	wrap := func(step indexcmd.Maintenance) command { return command{Maintenance: &step} }
	return map[string]func() command{
		"PutObject":            func() command { return f.buildPut(f.plain, f.drawName()) },
		"PutObject version":    func() command { return f.buildPut(f.versioned, "hot") },
		"DeleteObject":         func() command { return buildDelete(f.plain, f.putObject().Key, model.LatestVersion) },
		"DeleteObject version": f.buildDeleteNewestVersion,
		"UpdateObject": func() command {
			return command{UpdateObject: &indexcmd.UpdateObject{Target: f.putObject(), SetTags: true}}
		},
		"RewriteObject": func() command {
			return command{RewriteObject: &indexcmd.RewriteObject{Target: f.putObject()}}
		},
		"LinkVersion": func() command {
			return command{LinkVersion: &indexcmd.LinkVersion{
				Target: indexcmd.ObjectKey{Bucket: f.versioned, Key: "hot"}, SourceBucket: f.versioned,
				SourceVersion: f.versions[0],
				IfNewest:      f.resolveObject("versioned", "hot", model.LatestVersion).Version,
			}}
		},
		"ReplaceBlobs": func() command {
			target, blob := f.putObject(), f.drawBlob()
			object := f.resolveObject("plain", target.Key, model.LatestVersion)
			blob.Size = object.Blobs[0].Size
			return command{ReplaceBlobs: &indexcmd.ReplaceBlobs{
				Target: target, Version: object.Version, IfFirstBlob: object.Blobs[0].ID,
				Blobs: []model.BlobRef{blob}, Placement: f.buildPlacement(),
			}}
		},
		"UpdateMirror": func() command {
			return command{UpdateMirror: &indexcmd.UpdateMirror{Report: model.MirrorReport{Name: f.drawName()}}}
		},
		"SetLogNodes":    func() command { return buildSetLogNodes(1, 1, f.state.Load().LogNodes.ChangedAt) },
		"UpdateGateways": func() command { return command{UpdateGateways: &indexcmd.UpdateGateways{}} },
		"CreateUpload":   func() command { return f.buildCreateUpload(f.drawName()) },
		"StageBlob": func() command {
			return command{StageBlob: &indexcmd.StageBlob{
				Upload: f.uploadParts(0).Upload, Blob: f.drawBlob(), Placement: f.buildPlacement(),
			}}
		},
		"PutPart":               func() command { return f.buildPutPart(f.uploadParts(0).Upload, 1) },
		"CompleteUpload":        func() command { return command{CompleteUpload: f.uploadParts(10)} },
		"CompleteUpload scaled": func() command { return command{CompleteUpload: f.uploadParts(1000 * f.scale)} },
		"AbortUpload":           func() command { return command{AbortUpload: &f.uploadParts(10).Upload} },
		"AbortUpload scaled":    func() command { return command{AbortUpload: &f.uploadParts(1000 * f.scale).Upload} },
		"CreateBucket":          f.buildCreateBucket,
		"UpdateBucket":          func() command { return buildLifecycleUpdate(f.plain, 1) },
		"UpdateBucket scaled":   func() command { return buildLifecycleUpdate(f.versioned, 200_000*f.scale) },
		"DeleteBucket": func() command {
			return command{DeleteBucket: new(f.createBucket(model.Bucket{Name: f.drawName()}))}
		},
		"CreateAccessKey": f.buildCreateAccessKey,
		"RevokeAccessKey": func() command {
			create := f.buildCreateAccessKey()
			f.requireCommit(create)
			return command{RevokeAccessKey: &create.CreateAccessKey.ID}
		},
		"UpdateSettings": func() command { return command{UpdateSettings: &indexcmd.UpdateSettings{}} },
		"MapChange": func() command {
			node := ring.Registration{
				Disk: 1, StartID: f.random.Uint64(), Name: "data-1", Address: "data-1:1", Weight: 1,
			}
			return command{MapChange: &ring.Change{Register: []ring.Registration{node}}}
		},
		"AddDataKey": func() command {
			key := model.DataKey{}
			copy(key.Secret[:], f.drawName())
			key.ID = key.ComputeID()
			return command{AddDataKey: &indexcmd.AddDataKey{Key: key}}
		},
		"ExpireVersion": func() command {
			target := f.putObject()
			return wrap(indexcmd.Maintenance{
				ExpireVersion: &indexcmd.ExpireVersion{Target: target, KnownIndex: f.GetPosition().Index},
			})
		},
		// In the order of the names, the clock has passed the grace period before PurgeBlobs.
		"AdvanceClock": func() command {
			clock := &indexcmd.AdvanceClock{Uptime: f.state.Load().Uptime + testGrace, WallTime: f.now.UnixMilli()}
			return wrap(indexcmd.Maintenance{AdvanceClock: clock})
		},
		"PurgeBlobs": func() command { return wrap(indexcmd.Maintenance{PurgeBlobs: true}) },
	}
}

func (f *historyFixture) listQueries() map[string]indexquery.Query {
	plainPage := indexquery.ListRange{Bucket: f.plain, Limit: model.MaxListCount}
	versionedPage := indexquery.ListRange{Bucket: f.versioned, Limit: model.MaxListCount}
	upload := f.uploadParts(1000 * f.scale).Upload
	partitions := []model.PartitionID{0, 1, 2, 3}
	return map[string]indexquery.Query{
		"Resolve": {Resolve: &indexquery.ResolveQuery{Bucket: "versioned", Key: "hot"}},
		"Resolve version": {Resolve: &indexquery.ResolveQuery{
			Bucket: "versioned", Key: "hot", Version: f.versions[0],
		}},
		"ListObjects":           {ListObjects: &indexquery.ListObjectsQuery{Range: plainPage}},
		"ListVersions":          {ListObjects: &indexquery.ListObjectsQuery{Range: versionedPage, AllVersions: true}},
		"ListUploads":           {ListUploads: &indexquery.ListUploadsQuery{Range: plainPage}},
		"ListParts":             {ListParts: &indexquery.ListPartsQuery{Upload: upload, Limit: model.MaxListCount}},
		"Settings":              {Settings: true},
		"MapSince":              {MapSince: new(f.GetState().Epoch - 1)},
		"Restores":              {Restores: true},
		"GenerationLog":         {GenerationLog: true},
		"LastID":                {LastID: true},
		"OldestCompletion":      {OldestCompletion: true},
		"DataKeys":              {DataKeys: true},
		"Partition":             {Partition: &indexquery.PartitionQuery{Limit: 50}},
		"Manifests":             {Manifests: &indexquery.ManifestsQuery{Limit: model.MaxListCount}},
		"UnlinkedBlobs":         {UnlinkedBlobs: &indexquery.UnlinkedBlobsQuery{}},
		"Deletions":             {Deletions: &indexquery.DeletionsQuery{Partitions: partitions, Limit: 10}},
		"Digest scaled":         {Partition: &indexquery.PartitionQuery{Limit: 1, IncludeDigest: true}},
		"ListBuckets scaled":    {ListBuckets: true},
		"ListAccessKeys scaled": {ListAccessKeys: true},
		"BucketUsage scaled":    {BucketUsage: true},
	}
}

// measureMedian calls each result of prepare once, and returns the median time of those calls in µs.
func measureMedian(prepare func() (measured func())) float64 {
	durations := make([]time.Duration, 15)
	for i := range durations {
		measured := prepare()
		start := time.Now()
		measured()
		durations[i] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[len(durations)/2].Seconds() * 1e6
}

// BenchmarkHistory prints the time of each query and command on a history, and on ten times that history.
// Run it with -benchtime 1x.
func BenchmarkHistory(b *testing.B) {
	times := map[string][]float64{}
	for _, scale := range []int{1, 10} {
		f := newHistoryFixture(b, scale)
		for name, query := range f.listQueries() {
			times[name] = append(times[name], measureMedian(func() func() {
				return func() { require.Nil(b, f.query(query).Error) }
			}))
		}
		builders := f.listCommands()
		for _, name := range slices.Sorted(maps.Keys(builders)) {
			times[name] = append(times[name], measureMedian(func() func() {
				proposal := codec.Marshal(f.buildBatch(builders[name]()))
				return func() { require.Nil(b, f.applyBytes(proposal).Results[0].Error, name) }
			}))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(times)) {
		fmt.Printf("%-30s %8.0f µs %8.0f µs\n", name, times[name][0], times[name][1])
	}
}
