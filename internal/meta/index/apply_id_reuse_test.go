package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
)

// Each pair of branches takes the same state, an hour apart. That state belongs to an earlier branch.
func TestBranchesOfOneStateAssignDifferentVersionIDs(t *testing.T) {
	t.Parallel()
	// A cluster assigns fewer than a million IDs a second.
	const maxIDsPerHour = 3600 * 1_000_000
	earlierTime := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	change := func(f *fixture, update func(*apply.Transaction)) {
		require.NoError(f, f.runTransaction(f.GetPosition(), update))
	}
	for name, startBranch := range map[string]func(*fixture, time.Time){
		"restore": func(f *fixture, now time.Time) {
			change(f, func(transaction *apply.Transaction) {
				transaction.StartLineage(now.UnixMilli(), model.RestoreBackup)
			})
		},
		"confirmation": func(f *fixture, now time.Time) {
			f.requireCommit(indexcmd.Command{
				AbandonLogNodes: &indexcmd.AbandonLogNodes{MayHaveLostChanges: true, WallTime: now.UnixMilli()},
			})
		},
	} {
		// Both ages count from earlierTime. The clock is wrong unless 0 < stateAge < branchAge.
		for _, stateAge := range []time.Duration{-time.Hour, 0, time.Minute, 30 * 24 * time.Hour} {
			for _, branchAge := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour, 4 * 24 * time.Hour} {
				var versions [2]model.VersionID
				for index := range versions {
					f := newFixture(t, 1)
					bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
					startBranch(f, earlierTime)
					earlier := f.requireCommit(f.buildPut(bucket, "photo")).Version
					change(f, func(transaction *apply.Transaction) {
						stateTime := earlierTime.Add(stateAge).UnixMilli()
						transaction.WallTime, transaction.LeaderTime = stateTime, stateTime
					})
					now := earlierTime.Add(branchAge + time.Duration(index)*time.Hour)
					startBranch(f, now)
					versions[index] = f.requireCommit(f.buildPut(bucket, "photo")).Version
					if 0 < stateAge && stateAge < now.Sub(earlierTime) {
						require.EqualValues(t, now.UnixMilli(), versions[index]>>12, "the IDs follow a right clock")
					} else {
						require.Greater(t, versions[index], earlier+apply.RestoreIDGap)
					}
				}
				require.Greater(t, max(versions[0], versions[1])-min(versions[0], versions[1]),
					model.VersionID(maxIDsPerHour), "%s: state age %v, branch age %v", name, stateAge, branchAge)
			}
		}
	}
}
