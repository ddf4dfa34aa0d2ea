package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

func TestWritesThatReuseBlobsOfTheBackupWaitForAVerifiedCopy(t *testing.T) {
	t.Parallel()
	for _, format := range []model.Format{model.Format3, model.Format4} {
		f := newFixtureWithFormat(t, 1, format)
		bucket := f.createBucket(model.Bucket{Name: "photos"})
		f.requireCommit(f.buildPut(bucket, "photo"))
		restored := f.createUpload(bucket, model.Upload{Key: "video"})
		replaced := f.createUpload(bucket, model.Upload{Key: "other video"})
		f.requireCommit(f.buildPart(restored, 1))
		f.requireCommit(f.buildPart(replaced, 1))
		require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))

		f.requireCommit(f.buildPart(replaced, 1))
		f.requireCommit(f.buildComplete(replaced))
		writes := []indexcmd.Command{
			f.buildComplete(restored),
			{RewriteObject: &indexcmd.RewriteObject{Target: indexcmd.ObjectKey{Bucket: bucket, Key: "photo"}}},
		}
		if format == model.Format4 {
			for _, write := range writes {
				f.requireRejection(model.CodeUnavailable, write)
			}
			confirm := &ring.Confirm{Node: 1, Incarnation: f.GetMap().GetNode(1).Incarnation}
			for partition := range f.GetMap().Partitions() {
				confirm.Partitions = append(confirm.Partitions,
					ring.Confirmation{Partition: partition.ID, Epoch: f.GetMap().GetEpoch()})
			}
			f.requireCommit(indexcmd.Command{MapChange: &ring.Change{Confirm: confirm}})
		}
		for _, write := range writes {
			f.requireCommit(write)
		}
	}
}

func TestRestoreResumesBackgroundWork(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{BackgroundPaused: new(true)}})
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	require.False(t, f.query(indexquery.Query{Settings: true}).Settings.BackgroundPaused)
}
