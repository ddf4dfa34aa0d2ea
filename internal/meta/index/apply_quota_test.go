package index

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
)

func (f *fixture) setQuota(bucket model.BucketID, quota model.Footprint) {
	f.requireCommit(indexcmd.Command{
		UpdateBucket: &indexcmd.UpdateBucket{Bucket: bucket, QuotaBytes: &quota.Bytes, QuotaObjects: &quota.Objects},
	})
}

func (f *fixture) readFootprint(bucket model.BucketID) model.Footprint {
	return f.query(indexquery.Query{QuotaUsage: &indexcmd.ObjectKey{Bucket: bucket, Key: "a"}}).QuotaUsage.Used
}

func TestQuotaRefusesExactlyTheCommandsThatExceedIt(t *testing.T) {
	t.Parallel()
	quota := model.Footprint{Bytes: 3000, Objects: 6}
	for _, versioning := range []model.Versioning{
		model.VersioningOff, model.VersioningEnabled, model.VersioningSuspended,
	} {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: versioning, Quota: quota})
		refusalCount := 0
		// A refused command is repeated without the quota, which shows what it adds.
		commit := func(command indexcmd.Command) indexcmd.CommandResult {
			before, result := f.readFootprint(bucket), f.commit(command)
			isRefused := getCode(result.Error) == model.CodeQuotaExceeded
			if isRefused {
				require.Equal(t, before, f.readFootprint(bucket))
				command.IgnoresQuota, refusalCount = true, refusalCount+1
				result = f.commit(command)
			}
			require.Nil(t, result.Error)
			after := f.readFootprint(bucket)
			require.Equal(t, isRefused,
				after.Bytes > max(before.Bytes, quota.Bytes) || after.Objects > max(before.Objects, quota.Objects))
			return result
		}
		var versions []indexcmd.Command
		for step := range 150 {
			key := formatKey(f.random.IntN(8))
			var result indexcmd.CommandResult
			switch f.random.IntN(3) {
			case 0:
				result = commit(f.buildPut(bucket, key))
			case 1:
				result = commit(buildDelete(bucket, key, model.LatestVersion))
			default:
				ref := indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: bucket, Key: key}}
				ref.ID = commit(indexcmd.Command{
					CreateUpload: &indexcmd.CreateUpload{Bucket: bucket, Upload: model.Upload{Key: key}},
				}).Upload
				for range 3 {
					part, staged := f.buildPart(ref, 1+f.random.IntN(2)), f.drawBlob()
					staged.Size += model.SealTagSize
					commit(indexcmd.Command{
						StageBlob: &indexcmd.StageBlob{Upload: ref, Blob: staged, Placement: f.buildPlacement()},
					})
					if f.random.IntN(2) == 0 {
						part.PutPart.Part.Size += int64(staged.Size)
						part.PutPart.Part.Blobs = append([]model.BlobRef{staged}, part.PutPart.Part.Blobs...)
					}
					commit(part)
				}
				require.NoError(t, indextest.Audit(f.Index))
				result = commit([]indexcmd.Command{f.buildComplete(ref), {AbortUpload: &ref}}[step%2])
			}
			if result.Version != 0 {
				versions = append(versions, buildDelete(bucket, key, result.Version))
			}
			for ; len(versions) > step%15; versions = versions[1:] {
				commit(versions[0])
			}
		}
		require.Greater(t, refusalCount, 20)
		require.NoError(t, indextest.Audit(f.Index))
	}
}

func TestBackdatedVersionCountsAgainstTheQuota(t *testing.T) {
	t.Parallel()
	for versioning, expected := range map[model.Versioning]model.Code{
		model.VersioningEnabled: model.CodeQuotaExceeded, model.VersioningOff: "",
	} {
		p := beginOvertakenPut(t, versioning)
		p.putVersion(indexcmd.Condition{})
		p.setQuota(p.bucket, p.readFootprint(p.bucket))
		require.Equal(t, expected, getCode(p.commitPut().Error))
	}
}

func TestUploadOfAnEarlierFormatCountsFromItsNextPart(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format5)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	ref := f.createUpload(bucket, model.Upload{Key: "a"})
	first, second := f.buildPart(ref, 1), f.buildPart(ref, 2)
	f.requireCommit(first)
	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format6})
	expected := model.Footprint{Bytes: first.PutPart.Part.Size + second.PutPart.Part.Size, Objects: 1}
	f.setQuota(bucket, model.Footprint{Bytes: first.PutPart.Part.Size - 1})
	f.requireRejection(model.CodeQuotaExceeded, f.buildComplete(ref))
	f.requireRejection(model.CodeQuotaExceeded, second)
	f.setQuota(bucket, expected)
	f.requireCommit(second)
	require.Equal(t, expected, f.readFootprint(bucket))

	f.requireCommit(indexcmd.Command{DeleteBucket: &bucket})
	f.passGracePeriod()
	require.NoError(t, indextest.Audit(f.Index))
}

func TestDeletionsAreCountedByCauseBeyondTheEndOfTheBucket(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	for range 2 {
		f.requireCommit(f.buildPut(bucket, "a"))
	}
	f.requireCommit(indexcmd.Command{
		UpdateBucket: &indexcmd.UpdateBucket{Bucket: bucket, Versioning: model.VersioningEnabled},
	})
	versions := []model.VersionID{model.NullVersion, f.requireCommit(f.buildPut(bucket, "a")).Version}
	for range 2 {
		versions = append(versions, f.requireCommit(buildDelete(bucket, "a", model.LatestVersion)).Version)
	}
	for _, version := range versions {
		f.requireCommit(buildDelete(bucket, "a", version))
	}
	f.requireCommit(indexcmd.Command{DeleteBucket: &bucket})
	const name = "photostore_bucket_deletions_total"
	require.NoError(t, testutil.CollectAndCompare(f.metrics.usage, strings.NewReader(`
# HELP `+name+` Versions that were destroyed or hidden, by cause: removal, marker, overwrite or expiry.
# TYPE `+name+` counter
`+name+`{bucket="photos",cause="expiry"} 0
`+name+`{bucket="photos",cause="marker"} 1
`+name+`{bucket="photos",cause="overwrite"} 1
`+name+`{bucket="photos",cause="removal"} 2
`), name))
}
