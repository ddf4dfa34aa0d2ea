package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
)

func buildLink(target, source model.BucketID, version, newest model.VersionID) indexcmd.Command {
	return indexcmd.Command{LinkVersion: &indexcmd.LinkVersion{
		Target:       indexcmd.ObjectKey{Bucket: target, Key: "photo"},
		SourceBucket: source, SourceVersion: version, IfNewest: newest,
	}}
}

func (f *fixture) buildReplacement(bucket model.BucketID, object *model.Object) indexcmd.Command {
	blob := f.drawBlob()
	blob.Size = uint32(object.Size)
	return indexcmd.Command{ReplaceBlobs: &indexcmd.ReplaceBlobs{
		Target: indexcmd.ObjectKey{Bucket: bucket, Key: object.Key}, Version: object.Version,
		IfFirstBlob: object.Blobs[0].ID, Blobs: []model.BlobRef{blob}, Placement: f.buildPlacement(),
		SealedTags: object.Attributes.Tags,
	}}
}

// Audit fails if a blob is released while a version has it, or stays after the last one.
func TestSharedBlobsAreReleasedWithTheirLastVersion(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, 1), rand.New(rand.NewPCG(1, 2))
	names := []string{"versioned", "unversioned"}
	buckets := []model.BucketID{
		f.createBucket(model.Bucket{Name: names[0], Versioning: model.VersioningEnabled}),
		f.createBucket(model.Bucket{Name: names[1]}),
	}
	versions, linkCount := []model.VersionID{f.requireCommit(f.buildPut(buckets[0], "photo")).Version}, 0
	for range 500 {
		source, target := random.IntN(2), random.IntN(2)
		version := versions[max(0, len(versions)-1-random.IntN(5))]
		object, command := f.resolveObject(names[source], "photo", version), f.buildPut(buckets[source], "photo")
		switch choice := random.IntN(4); {
		case object == nil:
		case choice == 0:
			command = buildDelete(buckets[source], "photo", version)
		case choice == 1 || source+target == 2:
			command = f.buildReplacement(buckets[source], object)
		default:
			command = buildLink(buckets[target], buckets[source], version, 0)
			if newest := f.resolveObject(names[target], "photo", model.LatestVersion); newest != nil {
				f.requireRejection(model.CodePreconditionFailed, command)
				command.LinkVersion.IfNewest = newest.Version
			}
			linkCount++
		}
		versions = append(versions, f.requireCommit(command).Version)
		require.NoError(t, indextest.Audit(f))
	}
	require.Greater(t, linkCount, 50)
	for _, version := range versions {
		f.requireCommit(buildDelete(buckets[0], "photo", version))
		f.requireCommit(buildDelete(buckets[1], "photo", version))
	}
	f.passGracePeriod()
	require.Empty(t, f.listBlobs())
	require.NoError(t, indextest.Audit(f))
}

func TestLinkVersionKeepsAPrivateKeyPrivate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	put := f.buildPut(bucket, "photo")
	put.PutObject.Object.Attributes.IsPublic = true
	public, private := f.requireCommit(put).Version, f.requireCommit(f.buildPut(bucket, "photo")).Version
	link := buildLink(bucket, bucket, public, private)
	link.LinkVersion.KeepsKeyPrivate = true
	newest := f.requireCommit(link).Version
	require.False(t, f.resolveObject("photos", "photo", newest).Attributes.IsPublic)
	newest = f.requireCommit(buildLink(bucket, bucket, public, newest)).Version
	require.True(t, f.resolveObject("photos", "photo", newest).Attributes.IsPublic)
}

func TestReplaceBlobsChangesOnlyTheBlobsOfAnUnchangedVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "photo"))
	read := f.resolveObject("photos", "photo", model.LatestVersion)
	replacement := f.buildReplacement(bucket, read)
	f.requireCommit(indexcmd.Command{
		UpdateObject: &indexcmd.UpdateObject{Target: replacement.ReplaceBlobs.Target, IsPublic: new(true)},
	})
	f.passGracePeriod()
	replacement = f.buildReplacement(bucket, read)
	f.requireCommit(replacement)
	expected := *read
	expected.Blobs, expected.Attributes.IsPublic = replacement.ReplaceBlobs.Blobs, true
	expected.History = &model.AttributeHistory{ChangedAt: read.ModifiedAt}
	require.Equal(t, &expected, f.resolveObject("photos", "photo", model.LatestVersion))

	f.requireRejection(model.CodePreconditionFailed, f.buildReplacement(bucket, read))
	f.requireCommit(f.buildPut(bucket, "photo"))
	f.requireRejection(model.CodePreconditionFailed, f.buildReplacement(bucket, &expected))
}

func TestFormat2HasNoCommandsThatShareOrReplaceBlobs(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format2)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	version := f.requireCommit(f.buildPut(bucket, "photo")).Version
	f.requireRejection(model.CodeInvalidRequest, buildLink(bucket, bucket, version, version))
	f.requireRejection(model.CodeInvalidRequest,
		f.buildReplacement(bucket, f.resolveObject("photos", "photo", version)))
}

func TestLinkVersionWithinABucketNeverReplacesTheNullVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningSuspended})
	version := f.requireCommit(f.buildPut(bucket, "photo")).Version
	f.requireRejection(model.CodeInvalidRequest, buildLink(bucket, bucket, 0, version))
	f.requireCommit(indexcmd.Command{
		UpdateBucket: &indexcmd.UpdateBucket{Bucket: bucket, Versioning: model.VersioningEnabled},
	})
	require.True(t, f.requireCommit(buildLink(bucket, bucket, 0, version)).IsDeleteMarker)
	require.NotNil(t, f.resolveObject("photos", "photo", model.NullVersion))
}
