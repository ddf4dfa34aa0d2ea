package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

func TestResolutionEndsBranchAtItsLastWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	writtenAt := f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt
	f.advanceLeaderClock(time.Hour)
	require.Equal(t, writtenAt, f.resolveFork(t))
}

func (f *fixture) advanceLeaderClock(elapsed time.Duration) {
	f.now = f.now.Add(elapsed)
	clock := &indexcmd.AdvanceClock{Uptime: f.state.Load().Uptime + elapsed, WallTime: f.now.UnixMilli()}
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{AdvanceClock: clock}})
}

// resolveFork returns the time of the restore point.
func (f *fixture) resolveFork(t *testing.T) int64 {
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreUnknown))
	return f.query(indexquery.Query{Restores: true}).Restores.GetLastPoint().Time
}

// The lost branch began after the first write. Nothing in the kept log says so.
func TestKnownBugResolutionNamesNoForkBeforeALaterWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	forkedAt := f.requireCommit(f.buildPut(bucket, "before-rollback")).ModifiedAt
	f.advanceLeaderClock(time.Hour)
	f.requireCommit(f.buildPut(bucket, "after-rollback"))
	var violation error
	if pointTime := f.resolveFork(t); pointTime > forkedAt {
		violation = fmt.Errorf("the restore point is %d ms after the fork", pointTime-forkedAt)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestRestoreActivatesPendingDataKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{LastBackupAt: 1}})
	var key model.DataKey
	for range 2 {
		key = model.GenerateDataKey()
		key.AwaitsBackup = true
		f.requireCommit(indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: key}})
	}
	require.NotEqual(t, key.ID, f.GetState().SealingKey)
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	require.Equal(t, key.ID, f.GetState().SealingKey)
}
