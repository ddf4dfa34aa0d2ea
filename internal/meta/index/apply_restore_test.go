package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/indextest"
)

func TestTwoRestoresOfOneBackupAssignDistinctIDs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	backupDirectories := []string{"/first", "/second"}
	for _, directory := range backupDirectories {
		_, err := f.Checkpoint(directory)
		require.NoError(t, err)
	}
	var versions []model.VersionID
	for _, directory := range backupDirectories {
		time.Sleep(2 * time.Millisecond) // A lineage is a time in milliseconds.
		require.NoError(t, f.Install(directory))
		position := model.AppliedPosition{Index: f.GetPosition().Index + 1}
		require.NoError(t, f.StartLineage(position, model.RestoreBackup))
		versions = append(versions, f.requireCommit(f.buildPut(bucket, "photo")).Version)
	}
	require.Less(t, versions[0], versions[1])
}

func TestRestoredIndexAnswersOnlyAdmittedLookupsUntilItIsOpened(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	listAnsweredKeys := func() (ids []string) {
		for _, id := range []string{"", "root", "other"} {
			query := &indexquery.ResolveQuery{Bucket: "photos", AccessKeyID: id, IncludeConfig: true}
			require.Nil(t, f.query(indexquery.Query{Resolve: query, IgnoresClosure: true}).Error)
			if f.query(indexquery.Query{Resolve: query}).Error == nil {
				ids = append(ids, id)
			}
		}
		return ids
	}
	require.Empty(t, listAnsweredKeys())
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{AdmittedAccessKey: new("root")}})
	require.Equal(t, []string{"root"}, listAnsweredKeys())
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{Open: true}})
	require.Equal(t, []string{"", "root", "other"}, listAnsweredKeys())
}

func TestClosedIndexExpiresNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	rules := []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}}
	f.requireCommit(f.buildPut(f.createBucket(model.Bucket{Name: "photos", Lifecycle: rules}), "photo"))
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	f.advanceTime(72*time.Hour, time.Hour)
	require.NotNil(t, f.resolveObject("photos", "photo", model.LatestVersion))
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{Open: true}})
	f.advanceTime(24*time.Hour, time.Hour)
	require.Nil(t, f.resolveObject("photos", "photo", model.LatestVersion))
}

func TestClosedIndexAbortsNoUploadByRule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	rules := []model.LifecycleRule{{IsEnabled: true, AbortUploadDays: 1}}
	ref := f.createUpload(f.createBucket(model.Bucket{Name: "photos", Lifecycle: rules}), model.Upload{Key: "video"})
	query := indexquery.Query{ListParts: &indexquery.ListPartsQuery{Upload: ref}, IgnoresClosure: true}
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	f.advanceTime(72*time.Hour, time.Hour)
	require.Nil(t, f.query(query).Error)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{Open: true}})
	f.advanceTime(24*time.Hour, time.Hour)
	f.requireRejection(model.CodeNoSuchUpload, f.buildPart(ref, 1))
}

func TestBlobsOfTheBackupSkipTheGracePeriodAndStayInTheDeletionLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "pending"))
	f.requireCommit(f.buildPut(bucket, "old"))
	f.requireCommit(buildDelete(bucket, "pending", model.LatestVersion))
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	firstGeneration, newPut := f.GetState().Generation, f.buildPut(bucket, "new")
	f.requireCommit(newPut)
	f.requireCommit(buildDelete(bucket, "old", model.LatestVersion))
	f.requireCommit(buildDelete(bucket, "new", model.LatestVersion))
	f.advanceTime(time.Millisecond, time.Millisecond)
	require.Equal(t, newPut.PutObject.Object.Blobs, f.listBlobs())
	require.NoError(t, indextest.Audit(f))

	f.advanceTime(3*apply.DeletionLogGenerations*time.Second, time.Second)
	deletions := f.query(indexquery.Query{Deletions: &indexquery.DeletionsQuery{
		Generation: firstGeneration, Partitions: []model.PartitionID{0, 1, 2, 3, 4, 5, 6, 7}, Limit: 10,
	}}).Deletions
	require.Len(t, deletions.Blobs, 2)
	const sampledCount = 5
	log := f.query(indexquery.Query{GenerationLog: true}).GenerationLog
	require.Len(t, log, apply.DeletionLogGenerations+sampledCount)
}
