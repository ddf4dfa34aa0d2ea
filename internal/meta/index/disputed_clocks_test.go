package index

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// runWithLatestOffset is advanceTime while the clock of one of two running members is offset ahead of f.now.
func (f *fixture) runWithLatestOffset(offset, duration, step time.Duration) {
	for end := f.elapsed + duration; f.elapsed < end; {
		f.elapsed, f.now = f.elapsed+step, f.now.Add(step)
		for _, command := range f.planner.Plan(f.elapsed, f.now) {
			if command.Maintenance.AdvanceClock != nil {
				command.Maintenance.LatestWallTime = f.now.Add(offset).UnixMilli()
			}
			f.requireCommit(command)
		}
	}
}

func (f *fixture) createExpiringBucket(dayCount int) model.BucketID {
	return f.createBucket(model.Bucket{
		Name: "photos", Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: dayCount}},
	})
}

func TestUploadThatASlowClockDatedLivesForItsWholePeriod(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createExpiringBucket(7)
	f.requireCommit(f.buildPut(bucket, "earlier"))
	f.advanceTime(2*time.Second, time.Second)
	f.runWithLatestOffset(10*day, 2*time.Second, time.Second)
	f.requireCommit(f.buildPut(bucket, "first"))
	f.runWithLatestOffset(10*day, time.Hour, time.Minute)
	f.requireCommit(f.buildPut(bucket, "photo"))
	require.Len(t, f.state.Load().AgeLimits, 1)

	f.now = f.now.Add(10 * day)
	f.requireCommit(f.buildPut(bucket, "other"))
	f.advanceTime(time.Minute, 10*time.Second)
	require.Zero(t, f.countVersions(bucket, "earlier"), "no clock has disputed its date")
	f.advanceTime(6*day, day/2)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	f.advanceTime(2*day+time.Hour, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
}

// No reading tells the index of the suspension before the clocks jump, as if the leader had changed or was slow itself.
func TestUploadAfterTheLastPollDoesNotAgeByAJumpOfTheClocks(t *testing.T) {
	t.Parallel()
	for _, writesBeforeReading := range []bool{false, true} {
		f := newFixture(t, 1)
		bucket := f.createExpiringBucket(7)
		f.advanceTime(2*time.Second, time.Second)
		f.requireCommit(f.buildPut(bucket, "earlier"))
		f.now = f.now.Add(time.Second)
		polledTime := f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt
		f.elapsed += time.Minute
		for _, command := range f.planner.Plan(f.elapsed, f.now) {
			if command.Maintenance.AdvanceClock != nil {
				command.Maintenance.PolledTime = polledTime
			}
			f.requireCommit(command)
		}
		if f.now = f.now.Add(10 * day); !writesBeforeReading {
			f.advanceTime(time.Minute, time.Minute)
		}
		f.requireCommit(f.buildPut(bucket, "other"))
		f.advanceTime(6*day, day/2)
		require.Zero(t, f.countVersions(bucket, "earlier"))
		require.Equal(t, 1, f.countVersions(bucket, "photo"))
		f.advanceTime(2*day+time.Hour, day/2)
		require.Zero(t, f.countVersions(bucket, "photo"))
		require.Len(t, f.state.Load().AgeLimits, 1)
	}
}

func TestAgeLimitEndsWhenTheOtherClockProvesWrong(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createExpiringBucket(7)
	f.runWithLatestOffset(10*day, 2*time.Second, time.Second)
	f.requireCommit(f.buildPut(bucket, "photo"))
	f.advanceTime(time.Second, time.Second)
	require.Empty(t, f.state.Load().AgeLimits)
}

func TestSecondMemberKeepsTheAgesOfASlowSoleMember(t *testing.T) {
	t.Parallel()
	for _, isCorrectedFirst := range []bool{true, false} {
		f := newFixture(t, 1)
		bucket := f.createExpiringBucket(7)
		f.runSingleMember(2*time.Second, time.Second)
		f.requireCommit(f.buildPut(bucket, "photo"))
		if isCorrectedFirst {
			f.now = f.now.Add(10 * day)
			f.runSingleMember(2*time.Second, time.Second)
		} else {
			f.runWithLatestOffset(10*day, 2*time.Second, time.Second)
			f.now = f.now.Add(10 * day)
		}
		f.requireCommit(f.buildPut(bucket, "other"))
		f.advanceTime(6*day, day/2)
		require.Equal(t, 1, f.countVersions(bucket, "photo"), "corrected first: %v", isCorrectedFirst)
		f.advanceTime(3*day, day/2)
		require.Zero(t, f.countVersions(bucket, "photo"))
	}
}

func TestLifecycleAddsNoMarkerWhileTwoMembersDisagree(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Versioning: model.VersioningEnabled,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDate: 1}},
	})
	f.requireCommit(f.buildPut(bucket, "photo"))
	f.planner.LatestWallTime = f.now.Add(10 * day).UnixMilli()
	require.Empty(t, f.planner.Plan(f.elapsed, f.now), "the index has no reading of this term yet")
	f.runWithLatestOffset(10*day, time.Minute, time.Second)
	f.planner.LatestWallTime = 0
	f.runWithLatestOffset(10*day, time.Minute, time.Second)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	f.advanceTime(time.Minute, time.Second)
	require.Equal(t, 2, f.countVersions(bucket, "photo"))
}

func buildSetClock(now time.Time) indexcmd.Command {
	return indexcmd.Command{SetClock: &indexcmd.SetClock{Time: now.UnixMilli()}}
}

func TestClockSetNeedsEveryMemberOfTheMajority(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.runWithLatestOffset(10*day, 2*time.Second, time.Second)
	f.requireRejection(model.CodeInvalidRequest, buildSetClock(f.now))
	f.requireRejection(model.CodeInvalidRequest, buildSetClock(f.now.Add(10*day)))
}

func TestClockSetDoesNotAdoptTheOperatorsSmallError(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{9 * time.Second, -9 * time.Second} {
		f := newFixture(t, 1)
		f.advanceTime(2*time.Second, time.Second)
		f.requireCommit(buildSetClock(f.now.Add(offset)))
		require.WithinDuration(t, f.now, time.UnixMilli(f.GetClock().Time), time.Second)
	}
}

func TestClockSetKeepsTheRemainingTimeOfAMaintenance(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, Index: openTestIndex(t, vfs.NewMem()), now: time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)}
	f.planner = NewMaintenancePlanner(f.Index)
	f.requireCommit(indexcmd.Command{Initialize: &indexcmd.Initialize{
		Format: model.NewestFormat, PartitionCount: testPartitionCount, ReplicaCount: 3,
		Settings:  model.Settings{GCGrace: testGrace, UploadExpiry: day},
		AccessKey: model.AccessKey{ID: "root", Secret: "secret"},
	}})
	f.requireCommit(indexcmd.Command{MapChange: &ring.Change{Register: ringtest.NewRegistrations(1, 3)}})
	f.now = f.now.Add(365 * day)
	for node, duration := range map[model.NodeID]time.Duration{1: time.Second, 2: time.Hour} {
		maintenance := &ring.Maintenance{Nodes: []model.NodeID{node}, Duration: duration}
		f.requireCommit(indexcmd.Command{MapChange: &ring.Change{Maintenance: maintenance}})
	}
	f.advanceTime(2*time.Second, time.Second)
	f.setClock(-365 * day)
	require.Zero(t, f.GetMap().GetNode(1).MaintenanceUntil)
	until := time.UnixMilli(f.GetMap().GetNode(2).MaintenanceUntil)
	require.WithinDuration(t, f.now.Add(time.Hour), until, 5*time.Second)
}

func TestClockSetRemembersTheDatesOfDeletedObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "earlier"))
	f.advanceTime(2*time.Second, time.Second)
	f.now = f.now.Add(365 * day)
	wrongDate := f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt / 1000
	f.advanceTime(2*time.Second, time.Second)
	f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
	f.setClock(-365 * day)
	f.requireCommit(f.buildPut(bucket, "photo"))

	deleted, current := f.GetState().DeletedDates, f.resolveObject("photos", "photo", model.LatestVersion)
	require.True(t, deleted.MayPrecede(wrongDate, current))
	require.False(t, deleted.MayPrecede(f.now.Add(day).Unix(), current), "no object has had that date")
	require.False(t, deleted.MayPrecede(wrongDate, f.resolveObject("photos", "earlier", model.LatestVersion)))
}
