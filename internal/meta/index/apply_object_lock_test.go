package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
)

// lockFixture has the bucket "photos" with Object Lock, and uses its key "photo".
type lockFixture struct {
	*fixture
	bucket model.BucketID
}

func newLockFixture(t *testing.T, rules ...model.LifecycleRule) lockFixture {
	f := newFixture(t, 1)
	t.Cleanup(func() { require.NoError(t, indextest.Audit(f.Index)) })
	f.advanceTime(time.Second, time.Second)
	return lockFixture{f, f.createBucket(model.Bucket{
		Name: "photos", Versioning: model.VersioningEnabled, Lock: model.BucketLock{IsEnabled: true}, Lifecycle: rules,
	})}
}

func (f *fixture) buildRetention(mode model.RetentionMode, length time.Duration) model.Retention {
	return model.Retention{Mode: mode, RetainUntil: f.now.Add(length).UnixMilli()}
}

func (f lockFixture) putLocked(lock model.ObjectLock) model.VersionID {
	command := f.buildPut(f.bucket, "photo")
	command.PutObject.Object.Lock = lock
	return f.requireCommit(command).Version
}

func (f lockFixture) putRetained(mode model.RetentionMode, length time.Duration) model.VersionID {
	return f.putLocked(model.ObjectLock{Retention: f.buildRetention(mode, length)})
}

func (f lockFixture) removeVersion(version model.VersionID, bypassesGovernance bool) model.Code {
	command := buildDelete(f.bucket, "photo", version)
	command.DeleteObject.BypassesGovernance = bypassesGovernance
	return getCode(f.commit(command).Error)
}

func (f lockFixture) updateVersion(update indexcmd.UpdateObject) model.Code {
	update.Target = indexcmd.ObjectKey{Bucket: f.bucket, Key: "photo"}
	return getCode(f.commit(indexcmd.Command{UpdateObject: &update}).Error)
}

func (f lockFixture) getLock(version model.VersionID) model.ObjectLock {
	return f.resolveObject("photos", "photo", version).Lock
}

func buildLockUpdate(bucket model.BucketID, lock model.BucketLock) indexcmd.Command {
	return indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{Bucket: bucket, Lock: &lock}}
}

func TestNoCommandRemovesALockedVersion(t *testing.T) {
	t.Parallel()
	f := newLockFixture(t)
	held := f.putLocked(model.ObjectLock{LegalHold: model.LegalHoldOn})
	retained := f.putRetained(model.RetentionCompliance, day)
	governed := f.putRetained(model.RetentionGovernance, day)
	marker := f.requireCommit(buildDelete(f.bucket, "photo", model.LatestVersion)).Version
	for _, version := range []model.VersionID{held, retained, governed} {
		drop := buildDelete(f.bucket, "photo", version)
		drop.DeleteObject.IsLost = true
		f.requireRejection(model.CodeObjectLocked, drop)
		f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{ExpireVersion: &indexcmd.ExpireVersion{
			Target: drop.DeleteObject.Target, Version: version, KnownIndex: f.GetState().Index,
		}}})
		require.Equal(t, model.CodeObjectLocked, f.removeVersion(version, false))
	}
	require.Zero(t, f.GetSettings().LostVersionCount)
	f.requireRejection(model.CodeBucketNotEmpty, indexcmd.Command{DeleteBucket: &f.bucket})
	f.requireCommit(buildLockUpdate(f.bucket, model.BucketLock{}))
	f.requireRejection(model.CodeInvalidBucketState, indexcmd.Command{
		UpdateBucket: &indexcmd.UpdateBucket{Bucket: f.bucket, Versioning: model.VersioningSuspended},
	})
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(held, true))
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(retained, true))
	require.Empty(t, f.removeVersion(governed, true))
	require.Empty(t, f.removeVersion(marker, false))

	f.advanceTime(day-time.Hour, time.Hour)
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(retained, true))
	f.advanceTime(time.Hour, time.Hour)
	require.Empty(t, f.removeVersion(retained, false))
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(held, true))
	require.Empty(t, f.updateVersion(indexcmd.UpdateObject{LegalHold: model.LegalHoldOff}))
	require.Empty(t, f.removeVersion(held, false))
}

func TestRetentionIsWeakenedOnlyByABypassOfGovernance(t *testing.T) {
	t.Parallel()
	f := newLockFixture(t)
	const governance, compliance = model.RetentionGovernance, model.RetentionCompliance
	for _, mode := range []model.RetentionMode{governance, compliance} {
		for _, weaker := range []model.Retention{
			{}, f.buildRetention(mode, day), f.buildRetention(governance+compliance-mode, 9*day),
		} {
			f.putRetained(mode, day)
			longer := f.buildRetention(mode, 2*day)
			for range 2 {
				require.Empty(t, f.updateVersion(indexcmd.UpdateObject{Retention: &longer}))
				f.advanceTime(time.Second, time.Second)
			}
			require.Empty(t, f.updateVersion(indexcmd.UpdateObject{SetTags: true, LegalHold: model.LegalHoldOff}))
			require.Equal(t, model.CodeObjectLocked, f.updateVersion(indexcmd.UpdateObject{Retention: &weaker}))
			code := f.updateVersion(indexcmd.UpdateObject{Retention: &weaker, BypassesGovernance: true})
			expected := map[model.RetentionMode]model.Retention{governance: weaker, compliance: longer}[mode]
			require.Equal(t, mode == governance, code == "")
			require.Equal(t, expected.RetainUntil, f.getLock(model.LatestVersion).Retention.RetainUntil)
		}
	}
}

func TestJumpOfEveryClockShortensNoRetention(t *testing.T) {
	t.Parallel()
	f := newLockFixture(t, model.LifecycleRule{IsEnabled: true, NoncurrentDays: 1})
	early := f.putRetained(model.RetentionCompliance, 10*day)
	f.setClock(365 * day)
	// A later date must not replace the remaining time.
	require.Empty(t, f.updateVersion(
		indexcmd.UpdateObject{Retention: new(f.buildRetention(model.RetentionCompliance, time.Second))}))
	f.requireCommit(f.buildPut(f.bucket, "photo"))
	f.advanceTime(9*day, day)
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(early, true))

	// The cluster time stays ahead, and a gateway whose clock was corrected sends a date that it has passed.
	command := f.buildPut(f.bucket, "photo")
	command.PutObject.Object.Lock.Retention = f.buildRetention(model.RetentionCompliance, -360*day)
	f.commitWithClockOffset(-365*day, command)
	late := f.resolveObject("photos", "photo", model.LatestVersion).Version
	f.advanceTime(4*day, day)
	require.Nil(t, f.resolveObject("photos", "photo", early))
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(late, true))
	f.advanceTime(2*day, day)
	require.Empty(t, f.removeVersion(late, false))
}

func TestRetentionEndsAtItsDateAfterAShortStop(t *testing.T) {
	t.Parallel()
	f := newLockFixture(t)
	const stop = model.MaxRetentionClockGain - 2*time.Second
	version := f.putRetained(model.RetentionCompliance, stop+2*time.Second)
	f.now = f.now.Add(stop)
	f.advanceTime(time.Second, time.Second)
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(version, false))
	f.advanceTime(time.Second, time.Second)
	require.Empty(t, f.removeVersion(version, false))
}

func TestLifecycleExpiresTheVersionsAroundALockedOne(t *testing.T) {
	t.Parallel()
	f := newLockFixture(t, model.LifecycleRule{IsEnabled: true, ExpirationDays: 1, NoncurrentDays: 1})
	for range 3 {
		f.putLocked(model.ObjectLock{})
		f.putLocked(model.ObjectLock{LegalHold: model.LegalHoldOn})
	}
	f.advanceTime(8*day, day)
	usage := f.computeUsageByListing(f.bucket)
	require.Equal(t, [...]int64{0, 3, 1}, [...]int64{usage.Objects, usage.NoncurrentVersions, usage.DeleteMarkers})
}

func TestEachNewVersionGetsTheRequestedOrTheDefaultRetention(t *testing.T) {
	t.Parallel()
	f := newLockFixture(t)
	defaults := model.BucketLock{IsEnabled: true, DefaultMode: model.RetentionGovernance, DefaultDays: 3}
	f.requireCommit(buildLockUpdate(f.bucket, defaults))
	requested := model.ObjectLock{
		Retention: f.buildRetention(model.RetentionCompliance, day), LegalHold: model.LegalHoldOn,
	}
	requireLock := func(expected model.ObjectLock, version model.VersionID) {
		t.Helper()
		actual := f.getLock(version)
		actual.Retention.EndUptime = 0
		require.Equal(t, expected, actual)
	}
	byDefault := model.ObjectLock{Retention: f.buildRetention(model.RetentionGovernance, 3*day)}
	for lock, expected := range map[model.ObjectLock]model.ObjectLock{requested: requested, {}: byDefault} {
		ref := f.createUpload(f.bucket, model.Upload{Key: "photo", Lock: lock})
		f.requireCommit(f.buildPart(ref, 1))
		requireLock(expected, f.requireCommit(f.buildComplete(ref)).Version)

		backdated := f.buildPut(f.bucket, "photo")
		backdated.PutObject.Upload = f.createUpload(f.bucket, model.Upload{Key: "photo", IsInternal: true}).ID
		backdated.PutObject.Object.Lock, backdated.IsBackdated = lock, true
		knownIndex, version := f.GetState().Index, f.putLocked(lock)
		requireLock(expected, version)
		requireLock(expected, f.commitKnowing(knownIndex, backdated).Version)

		link := buildLink(f.bucket, f.bucket, version, version)
		link.LinkVersion.Target.Key = "photo"
		requireLock(byDefault, f.requireCommit(link).Version)
	}
	requireLock(model.ObjectLock{}, f.requireCommit(buildDelete(f.bucket, "photo", model.LatestVersion)).Version)
}

func TestObjectLockNeedsVersioningAndFormat6(t *testing.T) {
	t.Parallel()
	f := lockFixture{fixture: newFixtureWithFormat(t, 1, model.Format5)}
	enabled := model.BucketLock{IsEnabled: true}
	f.bucket = f.createBucket(model.Bucket{Name: "photos", Lock: enabled})
	f.requireCommit(buildLockUpdate(f.bucket, enabled))
	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format6})
	version, hold := f.putLocked(model.ObjectLock{}), indexcmd.UpdateObject{LegalHold: model.LegalHoldOn}
	require.Equal(t, model.CodeInvalidRequest, f.updateVersion(hold))
	put := f.buildPut(f.bucket, "photo")
	put.PutObject.Object.Lock.LegalHold = model.LegalHoldOn
	f.requireRejection(model.CodeInvalidRequest, put)
	f.requireRejection(model.CodeInvalidBucketState, buildLockUpdate(f.bucket, enabled))

	f.requireCommit(indexcmd.Command{
		UpdateBucket: &indexcmd.UpdateBucket{Bucket: f.bucket, Versioning: model.VersioningEnabled},
	})
	f.requireCommit(buildLockUpdate(f.bucket, enabled))
	require.Empty(t, f.updateVersion(hold))
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(model.NullVersion, true))
	require.Equal(t, model.CodeObjectLocked, f.removeVersion(version, true))
}
